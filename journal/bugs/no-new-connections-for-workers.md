# no-new-connections-for-workers

- Status: fixed
- Class: Delays
- Found by: the developer who fixed [no-new-connections](no-new-connections.md)

## How it showed

If a leader takes no new connections, workers that start meanwhile get nothing from its lanes until the fault ends. If it leads the controller, commands fail too. Writes, and workers that were connected, go on.

## Cause

A worker or a command goes round a node by a `Tunnel`, which needs a new connection too.

## Fix

Pages are too large to share a connection with Raft, as relayed writes do. So the node gives up its logs instead (`MissedDials`).
A peer whose dial for a tunnel goes unanswered for 500 ms tells the node so by an old connection, its own or that of a replica which shares a log with the node.
The node then asks the others to dial it, since a command may use the same peer every time. Once two have failed, with no new connection between, the node hands over its logs and declines them. Any new connection ends that, and so does a minute without such news.

## Cost

A new worker waits some seconds for a tunnel to fail. The node's logs change leader. Two more messages between nodes, which a node of an earlier version answers by closing the connection.

## Test

`NoNewConnectionsTest`.
