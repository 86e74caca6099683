# frozen-copier-repeats

- Status: open
- Class: Wrong answers
- Found by: a model, in a review of what the manual admitted

## How it showed

By reading: a copier is frozen with a lane's first batch until half a day after that lane was retired. It then adds those messages again, under the same IDs.

## Cause

An archive and a standby forget a lane half a day after it is retired, so that they stay bounded. A batch from offset 0 then looks like a new lane's.

## Fix

In part. Just before it sends such a batch, a copier asks whether the source still has that offset (`LateBatches`). A freeze between the answer and the send is left. To close that, a copy would need a bounded record of all retired lanes.

## Cost

One call for each new lane.

## Test

Cannot be tested: what is left takes a freeze of half a day, at one instant. `HistoryGapsIT.aCopierThatWakesWithARetiredLanesFirstBatchDropsIt` tests the question. [Its script](../../testing/repro/suspects/frozen-copier-repeats) showed it on real processes.
