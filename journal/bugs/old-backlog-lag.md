# old-backlog-lag

- Status: fixed
- Class: Wrong answers
- Found by: the fix of [slow-slice-lag](slow-slice-lag.md)

## How it showed

One slow order has a backlog, and then every other slice of its lane falls 3 s behind, as when the workers stop. The lag in messages may then miss most of that backlog, if it is older than the log's last two segments. The lag's age is right.

## Cause

`Lag` counted a slice that was behind only while another was not. Otherwise it sampled the index, but only the part that is in memory. The rest was estimated from the slice's share of recent pages.

## Fix

All that lies beyond the foremost slice is owed, whatever the shares are. So shares can be wrong only between a slice and the foremost. A slice that is 3 s behind is now counted if that stretch is over a tenth of its way to the lane's end.

| Option | Why not |
| --- | --- |
| Count a slice that is 3 s behind the foremost | A burst can put thousands of messages between two slices that are a second apart |
| Count every slice that is 3 s behind | A count takes many reads, so it is stale for a backlog that is being drained. Shares are right there, and cost nothing |

## Cost

A lane whose slices are all behind, and far apart, now has its index read too: at most 8 MB a second for each lane and group.

## Test

`StuckLagTest.andItsIndexIsOnlyOnDisk`.
