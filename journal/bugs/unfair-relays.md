# unfair-relays

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

Relayed appends were in no principal's queue. Beside one producer's flood, another topic waited 16 s.

## Cause

A relay had one queue and one connection for each other node, and the leader served that connection outside `PrincipalQueues`.

## Fix

A relay keeps an `RelaySender` for each principal and node. So a flood fills only its own principal's queue and window there, and at the leader its connection is charged to that principal like a client's.

What remains for all frames, relayed or not, once 32 MiB are waiting, is [full-queues-are-unfair](full-queues-are-unfair.md).

## Cost

With credentials, a relay has a connection to a node for each principal that sends there, and not one in all; they close after a minute unused, and take no seat. A principal's first relayed send to a node waits for a handshake. Protocol: one new message between nodes, `RelayingFor`.

## Test

`FairRelayTest`; `SharedRelayIT`, on real processes and two cores.
