# client-thread-dies

- Status: open
- Class: Stops
- Found by: a tester of the second session, attacking the fix of [gap-after-out-of-memory](gap-after-out-of-memory.md)

## How it showed

Another thread of the application filled the heap for a moment. In 3 of 12 runs, sends were never answered and `close` never returned.

## Cause

The error struck Netty's own code, or the logging of a task's failure, and the client's thread ended. `FailStop` sees only tasks, and needs that thread to answer the sends.

## Fix

In part. The thread usually outlives an error. Since it may have lost a task or a timer, every producer and worker of that `Braid` then stops, as after an error in its own task, and every admin's operation fails. New ones can be made.

With the heap kept full for 3 s, the thread still died, in the third trial of a later run. `abort` then threw `RejectedExecutionException`. The handler of the error probably met a second one, as in resolving a class; that is not traced.

## Cost

Availability: an error on one of a client's threads stops the producers and workers of its other threads too.

## Test

`ClientThreadDiesIT`. It is a race, with twenty trials. `LostMapFetchIT` shows what is left, in some runs, and is marked.
