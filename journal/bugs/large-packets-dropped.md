# large-packets-dropped

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A leader that gets only small packets seems well and keeps its log, so writes wait for the whole fault. A controller in that state lists healthy nodes as down.

## Cause

Welcomes, probes and followers' answers are small, so the leader seems well. A relay's `RelaySender` takes the same path. The controller's `Liveness` takes its own deafness for the other nodes' failure.

## Fix

Twice a second, just after a small echo, a node's `PeerProbe` asks for one of 1,600 bytes. If that fails to come from two peers, the node hands over every log, the controller's too, and takes none back until large ones come again.
An idle node does not probe, so a relay that gets no answer from it tells it to, and it then asks for 9,000 bytes, which fill a jumbo frame.

A way that drops large packets only from clients is not this fault: their connections fall silent, and they go through a relay.

## Cost

10 KB a second more into each node that is not idle. A node that is cut off just as it asks may decline the lead for a second after the cut. One more message between nodes.

## Test

`LargePacketsTest`; `PromisesIT`, which runs `testing/check/run mtu`.
