# growth-leaves-a-log-light

- Status: fixed
- Class: Delays
- Found by: a scripted test in the simulator, once other fixes had moved its trace

## How it showed

After a cluster doubles, one log may be left with half its share of the traffic.

That was so in 4 runs of 20 on a5a6928b, and in 7 of 20 later.

## Cause

An old log gave its heaviest lane to an added one, and only added logs were ever owed a share.

## Fix

A log that has given a lane is owed its share too, once in a term of the controller.

## Cost

More moves. Before that limit of once, every log had its share on seeds 1 to 20, but on seed 5 lanes still moved after the 70 s that the test allows.

## Test

`GrowthTest.addedNodesLeadTheirShareOfTheTrafficAndThenNothingMoves`, with the limit that it had in a5a6928b.
