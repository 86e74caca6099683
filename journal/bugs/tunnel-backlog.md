# tunnel-backlog

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

While one node is silent, a producer stops a second.

Trigger: it opens 200 tunnels to the silent node, and sends 4 MB into each.

## Cause

`Tunnel.forward` queues up to 4 MiB for each tunnel on its dialled connection. Until that has shaken hands the frames stay on the heap, and no limit counts them: `SlowClients` and `IoThread.hasRoom` see only accepted connections. A tunnel is meant for workers, but forwards appends too.

## Fix

What tunnels and relays hold for other nodes is charged to `ForwardingRoom`, an eighth of the heap. A connection may add to it only while more is free than it and its principal hold. A tunnel without room is closed, and stays charged until its socket has gone. Relays had the same flaw, at 2 MiB for each other node: one without room refuses or drops, as when its own queue is full.

## Cost

One principal's tunnels and relays hold 37 MiB on a node at most, by default.

## Test

`TunnelBacklogIT`, on real processes; `ForwardingRoomTest`.
