# release-has-no-way-round-a-cut

- Status: open
- Class: Stops
- Found by: seed 55802029 of fb4bf858, traced by a model
- Summary: A log that needs a replica which was down stays stopped while its other replica cannot reach the controller's leader, though it reaches the controller's followers

## How it showed

A write waited over 5 s for log 2, on nodes 1, 2 and 4. Nodes 2 and 4 reached each other, and two of the controller's three nodes. Both were cut off from node 1, which led the controller.
Node 2 had the longest log, and stood 64 times in the last 12 s. Node 4 ignored it, and said "cannot work with node 2 until the controller answers". The log had had no leader for 79 s.

## Cause

Node 4 had [pledged](../pledges.md) against node 2 while that was listed as down. A release is asked for in a heartbeat, which only the controller's leader acts on, and which takes no way through a third node.
So this is [bound-without-a-controller](bound-without-a-controller.md), but with a controller whose majority is in reach. That is why the simulator did not excuse it.

## Why it is open

No fix was built. A request for a release could be forwarded, as messages between leaders are. The heartbeat itself must not be, since it is how the controller finds that a node is cut off.
It loses nothing, and ends when the cut does, or when the controller changes its leader.

## Test

`PledgeTest.aCutThatMovesToBAndTheControllersLeaderStopsNoLog`, marked.
