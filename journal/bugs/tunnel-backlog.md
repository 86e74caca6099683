# tunnel-backlog

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

While one node is silent, a producer stops a second.

Trigger: it opens 200 tunnels to the silent node, and sends 4 MB into each.

## Cause

`Tunnel.forward` queues up to 4 MiB for each tunnel on its dialled connection. Until that has shaken hands the frames stay on the heap, and no limit counts them: `SlowClients` and `IoThread.hasRoom` see only accepted connections. A tunnel is meant for workers, but forwards appends too.

## Fix

None yet.

## Cost

None yet.

## Test

`TunnelBacklogIT`.
