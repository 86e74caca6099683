# large-message-on-a-slow-link

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A large message never crosses a slow link, to or from a node.

Trigger: 120 producers each send one message of 1 MB, each over a link of its own at 4 Mbit/s. A message takes 2 s, which is within a producer's own patience. Nothing fails. Effect: none is saved by the deadline, 60 s later. The node has closed some 6,000 connections, and the links have carried 3 GB. With 50 producers, all are saved in 4 s.

## Cause

Only whole frames counted as signs of life. A client abandoned a link after 3 s without one, since its probe was queued behind the message. A leader resent a page every few seconds while it was crossing. And past half of its bound, `SlowClients` closed whichever connection had gone longest without finishing a frame, which is the one nearest to finishing.

## Fix

Bytes that are moving count as progress. A connection tells its owner every 200 ms while a frame is slow in coming. A client counts that as hearing from the node, and a node passes it back as `Receiving`.
For 3 s after either, the link is neither abandoned nor gone around. A worker also tells its leaders, which then resend no page, and it keeps the slices whose leases are behind that page. `SlowClients` counts each 16 KiB of a request as movement.

## Cost

Protocol: `Receiving` is new, as a reply and as a request. If a link is cut in the middle of a slow frame, its client goes another way after 3 s, not 1. A client that sends 16 KiB a second keeps its half-sent request until the node's bound is reached, not half of it.

## Test

`ClientLimitsTest`, `LargeMessagesOnSlowLinksIT`.
