# gateway-restart-overlaps-calls

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** D3, P5, N3.
- **Trigger:** a node is stopped with SIGTERM, as in a rolling restart, while a worker of its gateway is in a call of 15 s. With `SIGNAL=KILL`, a call of 5 s will do.
- **Effect:** 7.6 s into the call (2.6 s with a kill), another worker handles that message and the order's next two. The ledger books authorized, captured, refunded, authorized. The first worker was alive, and within its timeout. 3 of 3.
- **Control:** another node is stopped. In both, each worker has one address, to keep them on different gateways.
- **Cause:** the drain lasts 5 s whatever the handler's timeout (`GrpcServer.java:47,171`). The worker's identity and leases end with its stream (`ConsumeStream.java:92,275`). `grpc.md` says only that the messages move.

## Fix

A worker that is in a call when its gateway fails has other gateways [vouch for it](../vouching.md), so its slices stay with it until the call ends or times out.
A gateway that is stopping waits up to 18 s for batches, which covers most calls of an old client. A worker that reaches no gateway for 2 s is silent, and has failed. So `SIGNAL=KILL` still overlaps when each worker lists only one gateway.

## Cost

A node may take 13 s longer to stop. When a client falls silent, the slices of its open batches move after about 4.5 s, and not 2.3 s. After a kill, all of a worker's slices wait for its slowest call. `braid.proto` has a new call.

## Test

`GrpcReconnectionIT`. `clients/test` runs "a call that outlives its stream keeps its messages", in both languages. See also [its script](../../testing/repro/gateways/gateway-restart-overlaps-calls).
