# silent-after-out-of-memory

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

After an `OutOfMemoryError` a worker may neither work nor stop (a race: the test often passes).

Trigger: one message makes the handler fill its heap of 128 MB, three times over. Each time it ends in an `OutOfMemoryError`, after which the heap is free again. It is a race, so there are up to twelve trials, each in a new process. Effect: in some trials the worker handles nothing more, of any key, and `stopped()` never completes. So neither the application nor its supervisor restarts it.

## Cause

While the heap is full, the error can strike the client's loop too. The loop only logged what a task threw, and a worker's tick schedules the next in its last line.

## Fix

A worker sees its loop through `FailStop`: once any of its tasks, or its own code on any thread, has thrown, none runs again, and `stopped()` fails with that error. Its thread repeats that until there is memory for it. Each second that thread also checks that the loop takes tasks, and restarts a tick that was lost.

## Cost

A handler that fills the heap may now stop its worker, as a crash would. One small allocation for each frame and task of a worker.

## Test

`FailingWorkerTest`, `ClientOutOfMemoryIT`.
