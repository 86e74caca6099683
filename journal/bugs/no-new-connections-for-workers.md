# no-new-connections-for-workers

- Status: open
- Class: Delays
- Found by: the developer who fixed [no-new-connections](no-new-connections.md)

## How it showed

If a leader takes no new connections, workers that start meanwhile get nothing from its lanes until the fault ends. If it leads the controller, commands fail too. Writes, and workers that were connected, go on.

## Cause

A worker or a command goes round a node by a `Tunnel`, which needs a new connection too.

## Fix

None yet. Pages are too large to share a connection with Raft, as relayed writes do. Left to try: the node hands over its logs once two peers say that their dials go unanswered.

## Cost

None yet.

## Test

`NoNewConnectionsTest.aNewWorkerIsServed`, marked.
