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

None yet.

## Cost

None yet.

## Test

`FarNodeTest`.
