# client-thread-dies

- Status: fixed
- Class: Stops
- Found by: a tester, attacking the fix of [gap-after-out-of-memory](gap-after-out-of-memory.md)

## How it showed

Another thread of the application filled the heap for a moment. In 3 of 12 runs, sends were never answered and `close` never returned.

## Cause

The error struck Netty's own code, or the logging of a task's failure, and the client's thread ended. `FailStop` sees only tasks, and needs that thread to answer the sends.

A first fix retried the handling of the error, with a pause between attempts. The JVM's log of exceptions showed why that failed: the pause was the client's first use of `LockSupport`, and looking a class up allocates.
So a second error left the `catch`. It ended the thread, or else lost the only word that a producer had failed. The retries also gave up after a minute.

## Fix

After an error outside a task, every producer and worker of that `Braid` stops, since the thread may have lost a task or a timer, and every admin's operation fails. New ones can be made.

The thread retries that until the heap has room, with no limit, and with its wait inside the `try`. An application's thread never waits for memory, since it may be the one that holds it: if it cannot tell the loop, the producer's next task, or `flush`, does.
Two more errors could leave a send unanswered, by reading: one that struck while a sub-key was being failed, and one in the index of sub-keys. Both are mended, and neither has a test.

Java itself can lose a callback that meets a full heap, though its future is complete. A class that first starts on a full heap stays broken, so the one that answers a send is started early.

## Cost

Availability: an error on one of a client's threads stops the producers and workers of its other threads too. While the heap is full, that thread does nothing else.

## Test

`FullHeapTest`: before the fix, its application lost the send in 5 runs of 6. `ClientThreadDiesIT` and `LostMapFetchIT`, which are races.
