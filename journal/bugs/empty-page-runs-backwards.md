# empty-page-runs-backwards

- Status: fixed
- Class: Crashes and holes
- Found by: the simulator, in 4,000 fresh seeds on d956c5a0

## How it showed

A leader stopped with `fromIndex(2) > toIndex(0)`, in `HistoryStamps.around`.

## Cause

`SliceSender.flush` tested for unsent empty offsets, and then announced the slice. On a worker's new connection that rewinds it, so the page ran from its offset back to 0. History stamps made such a page fatal.

## Fix

It tests again once the slice is announced.

## Cost

One more test of the slice. No format changed.

## Test

`EmptyPageTest`. Seed 91001773 first showed it.
