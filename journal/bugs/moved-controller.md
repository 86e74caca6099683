# moved-controller

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

The controller never starts once two of its replicas have new addresses.

## Cause

Two replicas of the controller, on nodes that are not seeds, restart on their own disks at new addresses. Every node runs, every disk is intact, and all three seeds answer.

Each of the two must hear from the other before it takes part (`RestartCheck`), but dials the address in its saved directory (`Peers.lineTo`). Only the controller can commit a new address, and it has no majority without them. Other nodes learn both addresses from their heartbeats (`Peers.learn`), and pass neither on. So the controller never starts again.

## Fix

While the controller is silent, a node that gets a heartbeat from one of its replicas at a new address passes that address on to the others (`MetadataCache.passOnAddress`). They treat it as any claim to an ID: it is used only if the old address does not answer.

## Cost

Protocol: one new message between nodes, `Moved`.

## Test

`MovedControllerTest`.
