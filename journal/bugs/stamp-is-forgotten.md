# stamp-is-forgotten

- Status: fixed
- Class: Loss
- Found by: a tester (a model), once. A developer (a model) repeated it

## How it showed

A bookmark read 100 messages, which two disks then lost. The cluster acknowledged 150 new ones, and 270 more leaders wrote to the lane.
On three real nodes, the next read gave 50 of the 150, and ended with 0 and `"gaps":false`. That breaks H2.

## Cause

A lane kept the [history stamps](../history-stamps.md) of its last 256 leaders, and dropped older rows. An offset with no row looked like one of format 4, so any stamp was believed there.
That held for a worker, a standby's marks, an archive, a returning replica and a parked sub-key too. Whoever read such an offset was given no stamp to keep.

## Fix

No row is dropped while its messages are kept. A lane or a parked sub-key has up to 4,000, and its oldest 1,000 are then *folded* into one, under a stamp made from the last of theirs.
That leader had all their messages, so an equal offset and stamp still prove an equal prefix. Every holder compares as before, and one with a former stamp is refused.
A node that copies a lost history compares IDs and times where either side has folded.

## Options

| Option | Why not |
| --- | --- |
| Refuse an offset that has no row | A new reader of old messages would get no stamp, and could never resume |
| Keep every row until retention drops it | A leader that flaps would fill the heap |
| A bookmark keeps its last message's ID and time | It needs a new format, and mends only one holder |

## Cost

No format changes. A lane's rows take up to about 150 KB of heap, by arithmetic, and an archive's receipt has a stamp for each leader in its batch. A mirror begins a new copy at every 32nd leader.

An honest holder goes on for at least 3,000 leaders that wrote to its lane after it. Past that it may be refused, though nothing went back. A bookmark says so.
By reading, a worker then starts again from its group's offset, a mirror ends with `has gone back`, and a replay of dead letters parks its sub-key again.

## Test

`HistoryStampsTest`, `RetiredLaneTest`, `StandbyWriterTest`, and [its script](../../testing/repro/suspects/stamp-is-forgotten), whose read now ends with `has gone back`. No cluster has been run through a fold.
