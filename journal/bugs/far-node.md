# far-node

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A path that grows 120 ms longer starves its lanes until sends fail.

## Cause

The way from one producer to one node grows 120 ms longer. Nothing is lost and nothing is full.

`RoundTrips` keeps one quickest trip for all of a producer's nodes, so the longer way looks like 120 ms of queueing for as long as the producer also writes to a nearer node. `Window.onSaved` halves the window once, and widens it only after an answer with under 100 ms of queueing, which never comes. The lane then carries less than is offered, and its outbox grows until the deadline fails every send in it.

## Fix

A window that is full, under a delay that is not growing, now widens by one send and an eighth in each round trip. It still halves when the delay grows, now counted from the least delay since it last narrowed. That is the additive increase that the window lacked.

A first fix had the leader tell a producer that its delay was its own. It was undone, since `SlowNetworkTest` then failed.

## Cost

In a lasting overload the windows probe upwards, so the queue in front of a leader swings by 50 ms more.

## Test

`FarNodeTest`, and `WindowTest`.
