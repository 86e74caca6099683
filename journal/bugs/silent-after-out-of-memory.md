# silent-after-out-of-memory

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

After an `OutOfMemoryError` a worker may neither work nor stop (a race: the test often passes).

Trigger: one message makes the handler fill its heap of 128 MB, three times over. Each time it ends in an `OutOfMemoryError`, after which the heap is free again. It is a race, so there are up to twelve trials, each in a new process. Effect: in some trials the worker handles nothing more, of any key, and `stopped()` never completes. So neither the application nor its supervisor restarts it.

## Cause

While the heap is full, the error can strike the client's loop too. `WorkerCore.tick` schedules its next run in its last line, and `ClientThreads.start` only logs what a task throws. So one error in `tick` ends the worker's statuses for good.

## Fix

None yet.

## Cost

None yet.

## Test

`ClientOutOfMemoryIT`.
