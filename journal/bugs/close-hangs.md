# close-hangs

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e
- Summary: An asynchronous handler that closes its worker from another thread waits for itself until `handlerTimeout`
- Fix: argued

## How it showed

An asynchronous handler that closes its worker from another thread waits for itself until `handlerTimeout`. Three other ways of closing a client left a thread waiting for ever, or workers running, and are fixed.

## Cause

`Braid.close` stopped the loop under an admin's call, and under the worker whose handler had called it; and it gave up at the first producer whose `close` threw. `Worker.close` knows a handler only by its thread, so an asynchronous stage that calls it from another thread waits for itself.

## Fix

Three of the four are fixed. `Braid.close` closes workers, then every producer, then ends the threads and fails the admins' calls. From a handler, it leaves the threads running until the workers have stopped.

**Still open:** the stage waits until its call times out, and that message is then delivered again. The worker cannot tell that thread from any other, whose `close` must wait for the stage ([close-abandons-calls](close-abandons-calls.md)). **No fix is possible inside `close`:** a thread that the stage waits for and one that it does not make the same call in the same state, and Java does not show which thread will complete a stage. A `close` that never waited for stages would let a process exit under its calls. A stage avoids the wait with `Worker.beginClose`, which waits on no thread.

## Cost

None.

## Test

`ClosingClientIT`, of which `anAsynchronousHandlerMayCloseItsWorker` is still marked. `anAsynchronousHandlerMayBeginToCloseItsWorker` tests the way round.
