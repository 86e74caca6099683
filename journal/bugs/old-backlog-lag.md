# old-backlog-lag

- Status: open
- Class: Wrong answers
- Found by: the fix of [slow-slice-lag](slow-slice-lag.md)
- Summary: While every slice of a lane is behind, the lag in messages may miss a slow order's backlog that is older than two segments

## How it showed

One slow order has a backlog, and then every other slice of its lane falls 3 s behind, as when the workers stop. The lag in messages may then miss most of that backlog, if it is older than the log's last two segments. The lag's age is right.

## Cause

`Lag` counts a slice that is behind only while another is not. Otherwise it samples the index, but only the part that is in memory. The rest is estimated from the slice's share of recent pages.

## Fix

In `Lag.toCount`, count every slice that is 3 s behind the foremost. That has not been built.
Its condition held in 8 of 60 simulated seeds, and its further reads would deal those anew, and some scripted cases too. There was no time to run them all again before the release.

## Test

`StuckLagTest.andItsIndexIsOnlyOnDisk`.
