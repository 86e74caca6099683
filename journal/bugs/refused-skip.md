# refused-skip

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A skip that was carried out is answered with a plain refusal.

Trigger: for 2 s, what a node sends to the operator is lost, and a skip is sent meanwhile. Effect: the message is skipped for good, and the operator is told "the group is not stuck on" it, which is also the answer when a last attempt has succeeded.

## Cause

Skips, dead-letterings, releases and splits have no ticket, so `Call` repeats them and reports the second answer. It adds "may have been carried out" only if the first connection was welcomed (`Call.onLost`), but the command leaves right behind the hello.

## Fix

None yet.

## Cost

None yet.

## Test

`RefusedSkipIT`.
