# release-has-no-way-round-a-cut

- Status: fixed
- Class: Stops
- Found by: seed 55802029 of fb4bf858, traced by a model

## How it showed

A write waited over 5 s for log 2, on nodes 1, 2 and 4. Nodes 2 and 4 reached each other, and two of the controller's three nodes. Both were cut off from node 1, which led the controller.
Node 2 had the longest log, and stood 64 times in the last 12 s. Node 4 ignored it, and said "cannot work with node 2 until the controller answers". The log had had no leader for 79 s.

## Cause

Node 4 had [pledged](../pledges.md) against node 2 while that was listed as down. A release is asked for in a heartbeat, which only the controller's leader acted on, and which took no way through a third node.
So this is [bound-without-a-controller](bound-without-a-controller.md), but with a controller whose majority is in reach. That is why the simulator did not excuse it.

## Fix

A node that the controller does not answer already sends its heartbeat to the controller's other nodes, and learns the directory from them. Whoever gets such a heartbeat, and is itself answered, now puts its releases in its own next one.
A release is safe whoever asks for it, and however late. No message is new, so a controller of an earlier build commits it too.

The rest of the heartbeat is not passed on, since it is how the controller finds that a node is cut off. Nor are pledges and epochs: a restart beside an outage still needs the controller's leader.

## Cost

The release comes up to one heartbeat later than it would directly.

## Test

`PledgeTest.aCutThatMovesToBAndTheControllersLeaderStopsNoLog`.
