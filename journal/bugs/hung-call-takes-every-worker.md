# hung-call-takes-every-worker

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One message that hangs its handler stops other keys, in a group of one or two workers, or of three that take batches.

## Cause

A call that has timed out cannot be stopped, and keeps its place among its worker's calls. The message went to each worker in turn, until all were full.

## Fix

Once a message has stopped two workers, and as many as are still working, it gets a slice of its own and is sent to nobody (`Failures.isHeldBack`). It is tried again when one of those recovers or goes, or more workers join. It is reported as stuck, and can be skipped or dead-lettered.

**Still open:** a group of one or two workers still stops until a third starts: only a second timeout tells a bad message from a bad worker. A new leader counts again. A tester who attacked the fix stopped three workers of batches too, since a batch's timeout is not held against the message (`Failures.onTimeout`).

## Cost

A sound message whose calls hung on two bad workers waits for them, where another worker could have taken it.

## Test

`ClientLimitsTest.oneMessageThatHangsItsHandlerStopsNoOtherKey`. `aHungMessageStopsNoOtherKeyOfTwoWorkers` is marked, and so is `HungBatchIT`.
