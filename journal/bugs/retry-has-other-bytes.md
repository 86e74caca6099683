# retry-has-other-bytes

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A handler that changes a value in place and then throws is offered the changed bytes, under the original ID.

Trigger: a handler decrypts or wipes the value in place, and then throws.

## Cause

A retry was given the same decoded `Delivery`, whose arrays the handler could change.

## Fix

Each call gets its own copy of the value and the headers (`HandlerCall.delivery`).

## Cost

One more copy of each message in the worker. The copies in calls are not counted in `bufferBytes`.

## Test

`InboxTest.aRetryHasTheValueAndHeadersThatWereStored`, `ClosingClientIT.aRetryHasTheBytesThatWereSent`.
