# worker-stays-on-a-cut-off-gateway

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** N25, G5.4, P6, and `grpc.md`'s "moves on when that fails".
- **Trigger:** one node is cut off from its peers, and not from clients. The worker lists all three gateways.
- **Effect:** it gets nothing until the cut heals, and logs nothing: 0 of about 700 messages in 45 s. 3 of 3, and once in TypeScript.
- **Control:** another node is cut off. All 747 came at once.
- **Cause:** `ConsumeStream.java:105` answers heartbeats whether or not its worker reaches the cluster. `journal/gateway.md` notes that trap, but only for producers.
- **Fix:** end the stream with `UNAVAILABLE` once the worker has reached no majority of its nodes for 2 s.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/worker-stays-on-a-cut-off-gateway).
