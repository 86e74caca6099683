# large-message-on-a-slow-link

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A large message never crosses a slow link, to or from a node.

Trigger: 120 producers each send one message of 1 MB, each over a link of its own at 4 Mbit/s. A message takes 2 s, which is within a producer's own patience. Nothing fails. Effect: none is saved by the deadline, 60 s later. The node has closed some 6,000 connections, and the links have carried 3 GB. With 50 producers, all are saved in 4 s.

## Cause

Past half of its bound, `SlowClients.trim` closes whichever connection has gone longest without *finishing* a frame, once that is 1 s, however steadily its bytes arrive. That is the one nearest to finishing. Its producer dials again and starts from the first byte, which keeps the total over half of the bound for ever.

## Fix

None yet.

## Cost

None yet.

## Test

`ClientLimitsTest`, `LargeMessagesOnSlowLinksIT`.
