# read-names-only-the-last-retired-lane

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If two generations of lanes are retired between two reads, `read --bookmark` names only the later as missing, and says that it gave all the rest.

Three nodes, and no fault. A bookmark is at a lane's end. The lane saves 1,000 more messages and splits. Its children save 20, and merge. All of that expires, and the lanes are retired.
The next read names the children's 20 messages, and says `all but those missing, from the topic's beginning until this read began`. It never names the other 1,000. It does end with 1.

That breaks H1. It showed on 212b07b6 in 2 runs of 2. In the control the children save nothing, and the read names all 1,000. It also shows on a5a6928b.
It fits the lead from seed 91402 of `record/mix.py`, though one more run of that seed did not show it.

## Cause

`Lane.legacy` gives a child only its nearest ancestors that had messages. `LiveReader.unreadBefore` names those alone, though the bookmark itself has an unfinished row for the first lane.
So the first lane is named only if some line of its descendants stayed empty.

## Fix

If a read misses a lane that its bookmark never saw, it also names each absent lane that the bookmark had not finished, and says that other lanes may have come and gone.

## Cost

The cluster no longer knows where those lanes ended, so one that had no more messages is named too, here and at any later gap of this kind. No status changes.

## Test

`RetiredLaneTest.itNamesBothOfTwoRetiredGenerations`, and [its script](../../testing/repro/record/read-names-only-the-last-retired-lane).
