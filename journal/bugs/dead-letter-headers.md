# dead-letter-headers

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A dead letter shows the producer's headers in place of its real ID, place and error.

Trigger: the message has such a header already. A dead letter that was sent again with `consume --json | produce --json` has all seven, and any producer may set one.

## Cause

A dead letter's own headers come first in its record, and the decoder kept the last of two with one name.

## Fix

The first counts. That also mends dead letters that are already stored, and a replay still restores the original record.

## Cost

The protocol now says which of two such headers counts. The Java producer cannot send two.

## Test

`DeadLetterHeadersIT`.
