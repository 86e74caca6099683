# far-node

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A path that grows 120 ms longer starves its lanes until sends fail.

## Cause

The way from one producer to one node grows 120 ms longer. Nothing is lost and nothing is full.

`RoundTrips` keeps one quickest trip for all of a producer's nodes, so the longer way looks like 120 ms of queueing for as long as the producer also writes to a nearer node. `Window.onSaved` halves the window once, and widens it only after an answer with under 100 ms of queueing, which never comes. The lane then carries less than is offered, and its outbox grows until the deadline fails every send in it.

## Fix

Tried, and undone. A producer cannot tell a longer way from a standing queue, but the leader can, since it hears every producer's delay. It told one whose delay the others did not share, and that producer widened its window while its delay did not grow.
That passed `FarNodeTest`, but `SlowNetworkTest.aLossyLeaderGivesWayInASmallSaleOfItsOwn` then failed: a lost packet looks like a longer way too. Whether that was the cause has not been traced.

## Cost

None yet.

## Test

`FarNodeTest`.
