# ignored-node

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A node with a live one's ID makes the seeds send the whole directory at every tick.

## Cause

A second node is started with a live one's ID, in a cluster with 20,000 lanes. The guarantees say that it is ignored.

With no directory, it sends a heartbeat to each seed at every tick (`MetadataCache.tick`). Each seed encodes the whole directory for each heartbeat, and sends it to the live node of that ID (`MetadataCache.onHeartbeat`, `ControllerLeader.onHeartbeat`), on the connection that carries its logs. That never ends.

## Fix

An answer to a heartbeat holds changes only if it will go to the address that the heartbeat came from (`Peers.answer`). Otherwise it is empty, which is enough to find out whether the live node still answers.

## Cost

A node that takes over an ID at a new address gets its directory one heartbeat later.

## Test

`UnansweredNodeTest`.
