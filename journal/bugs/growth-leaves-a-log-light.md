# growth-leaves-a-log-light

- Status: open
- Class: Delays
- Found by: a scripted test in the simulator, once other fixes had moved its trace

## How it showed

After a cluster doubles, one log may be left with half its share of the traffic.

That was so in 4 runs of 20 on a5a6928b, and is in 7 of 20 now.

## Cause

Not traced.

## Fix

One attempt did not help.

## Test

`GrowthTest.addedNodesLeadTheirShareOfTheTrafficAndThenNothingMoves`. The result depends on `-Dbraid.seed`, so one pass proves no fix.
