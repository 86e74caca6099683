# close-from-a-stage

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [close-under-running-calls](close-under-running-calls.md), which caused it

## How it showed

An asynchronous handler returned `producer.send(message).thenRun(braid::close)`. `close` threw, though it had begun closing. So the stage failed, and the next worker got the handled message again, with no fault.

## Cause

That stage runs on the client's loop. From there, as from a handler, `close` flushed the producers, and a callback may not wait for a flush.

## Fix

On a loop, `close` leaves the flush to the thread that does the rest of the closing, which is no daemon.

With several client threads, the stage may run on a loop that has no worker. That is [close-hangs](close-hangs.md), and is not changed.

## Cost

None.

## Test

`CloseFromAStageIT`.
