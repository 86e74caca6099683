# bookmark-passes-a-second-seal

- Status: fixed
- Class: Wrong answers
- Found by: a developer (a model), by reading

## How it showed

If a rollback reopens a lane, which is sealed again at the same offset and retired before a bookmark's next read, that read reports no gap.

Three nodes. A lane saves 100 messages after the snapshots and is split, and the bookmark reads them. Two disks go back. The lane saves another 100, is split, and is retired.
In one run the read gave 0 of those, and ended with 0 and `"gaps":false`. That breaks H1.

## Cause

A retired lane leaves no stamps, and a bookmark [compared only its end](bookmark-passes-a-reopened-lane.md).

## Fix

The read that finds a lane's end also finds its children. So a bookmark keeps each lane's time of birth, and stops with `has gone back` if a retired lane that it has finished has a child of another ID or time. The script's read then ended with 1.
With no rollback, 33 reads by four bookmarks met 16 splits and merges, 29 retired lanes and two restarts, and none was refused.

It does not help if [the first child survives](reopened-lane-expires-unreported.md).

## Cost

A bookmark has one more row for each lane, in the same format. By reading, it also stops if a rollback only made a retired lane's child again, though it may have missed nothing.

## Test

`RetiredLaneTest`, and [its script](../../testing/repro/suspects/bookmark-passes-a-second-seal).
