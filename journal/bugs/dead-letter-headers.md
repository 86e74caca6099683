# dead-letter-headers

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A dead letter shows the producer's headers in place of its real ID, place and error.

Trigger: the message has such a header already. A dead letter that was sent again with `consume --json | produce --json` has all seven, and any producer may set one.

## Cause

`DeadLetterRecord.wrap` puts its headers first, and `Records.message` keeps the last of two with one name. So a reader of the dead-letter topic sees the producer's values.

## Fix

None yet.

## Cost

None yet.

## Test

`DeadLetterHeadersIT`.
