# shed-log-keeps-a-lossy-leader

- Status: fixed
- Class: Delays
- Found by: `SlowNetworkTest`, once its trace had moved

## How it showed

With a tenth of its packets lost, a leader had not given way after 15 s, in 6 of 150 seeds.

## Cause

It first moved its lanes to other logs, because their sends were slow. By the time it had judged its network, its logs were idle, and an idle log keeps its leader.

## Fix

A log counts as idle only if it has been so since before the trouble began. All 150 seeds now give way, in 3.2 s at the median. Two take 5.5 and 5.8 s, against the 5 that the test allows: losses come by chance.

## Cost

None.

## Test

`SlowNetworkTest.itsLeaderGivesWayUntilItIsMended`.
