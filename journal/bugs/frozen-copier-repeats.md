# frozen-copier-repeats

- Status: fixed
- Class: Wrong answers
- Found by: a model, in a review of what the manual admitted

## How it showed

By reading: a copier is frozen with a lane's first batch until half a day after that lane was retired. It then adds those messages again, under the same IDs.

## Cause

An archive and a standby forget a lane half a day after it is retired, so that they stay bounded. A batch from offset 0 then looks like a new lane's.

## Fix

Before it sends such a batch, a copier asks whether the source still has that offset (`LateBatches`). The copy then refuses an answer that is too old:

- **An archive.** An object's name has the newest manifest that its copier knew before it asked. If that is half as old as the archive's memory, the keeper takes no unknown lane from it.
- **A standby.** The copier writes a `Permit` before it asks, and the batch applies only where that still is. A tracker drops every permit before it forgets a lane.

A bounded list of retired lanes would not do: a log's lanes retire in any order, and one that has been empty for a year may yet have a first batch.

A mirror's copier that woke with a later batch of such a lane was told of a gap, and said to delete the standby. It now asks the source first, and starts again.

## Cost

No format changes. One call for each new lane, and at a standby one more write, which leaves a watermark for ten minutes. It holds once every copier is new.

## Test

`TrackerIT.batchesThatWakeAfterTheirLaneIsForgottenStoreNothing`, `ArchiveModelTest.aFirstBatchThatComesAfterItsLaneIsForgottenAddsNothing`. [Its script](../../testing/repro/suspects/frozen-copier-repeats) passes, but did so in one run on a5a6928b too.
