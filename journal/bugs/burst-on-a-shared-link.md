# burst-on-a-shared-link

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

40 sends of 1 MB jam a 100 Mbit/s link with 750 MB of copies, and most fail.

## Cause

A producer's probe queues behind its own message. After 1 s of that, Hedges.onTick and NodeRouter.hasBetterThan send the message again through a relay, over the same link, while the first connection still holds it. After 3 s, Link.awaitProbe abandons a connection, whose socket goes on sending what it has buffered. The copies then keep every attempt from finishing within 3 s. With Links.UNUSABLE_NANOS raised, so that there are no such detours, all are saved in about 4 s.

## Fix

As for [large-message-on-a-slow-link](large-message-on-a-slow-link.md): the node says that it is receiving, and the producer then sends no copy.

## Cost

See that page.

## Test

`BurstOnASharedLinkIT`.
