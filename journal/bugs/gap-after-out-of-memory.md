# gap-after-out-of-memory

- Status: fixed
- Class: Wrong answers
- Found by: a tester of round three

## How it showed

Another thread of the application filled the heap for a moment. A producer dropped a send, never answered it, and stored the later ones of its sub-key.

## Cause

The error struck a task on the client's loop, which logged it and went on.

## Fix

A producer is behind `FailStop`, as a worker is. After any throw none of its tasks runs, every unanswered send fails as unknown, and it is closed.

## Cost

Availability: the application must make a new producer. One more small allocation for each send.

## Test

`FailedSendsOrderTest.nothingFollowsASendThatAnErrorHasStruck`, `ProducerOutOfMemoryIT`.
