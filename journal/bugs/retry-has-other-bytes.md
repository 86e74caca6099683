# retry-has-other-bytes

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A handler that changes a value in place and then throws is offered the changed bytes, under the original ID.

Trigger: a handler decrypts or wipes the value in place, and then throws.

## Cause

`Retries.onFailedAlone` keeps the decoded `Delivery`, so the retry has the changed bytes under the original ID.

## Fix

None yet.

## Cost

None yet.

## Test

`ClosingClientIT.aRetryHasTheBytesThatWereSent`.
