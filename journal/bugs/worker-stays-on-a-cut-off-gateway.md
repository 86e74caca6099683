# worker-stays-on-a-cut-off-gateway

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** N25, G5.4, P6, and `grpc.md`'s "moves on when that fails".
- **Trigger:** one node is cut off from its peers, and not from clients. The worker lists all three gateways.
- **Effect:** it gets nothing until the cut heals, and logs nothing: 0 of about 700 messages in 45 s. 3 of 3, and once in TypeScript.
- **Control:** another node is cut off. All 747 came at once.
- **Cause:** `ConsumeStream.java:105` answers heartbeats whether or not its worker reaches the cluster. `journal/gateway.md` notes that trap, but only for producers.

## Fix

The gateway ends a worker's stream with `UNAVAILABLE` once most of its nodes have been silent for about 2 s, and no log leases to it.

## Cost

While most nodes are down, a worker with no slice keeps joining again. Old clients gain too.

## Test

`GrpcReconnectionIT`. See also [its script](../../testing/repro/gateways/worker-stays-on-a-cut-off-gateway).
