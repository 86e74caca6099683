# gateway-restart-overlaps-calls

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** D3, P5, N3.
- **Trigger:** a node is stopped with SIGTERM, as in a rolling restart, while a worker of its gateway is in a call of 15 s. With `SIGNAL=KILL`, a call of 5 s will do.
- **Effect:** 7.6 s into the call (2.6 s with a kill), another worker handles that message and the order's next two. The ledger books authorized, captured, refunded, authorized. The first worker was alive, and within its timeout. 3 of 3.
- **Control:** another node is stopped. In both, each worker has one address, to keep them on different gateways.
- **Cause:** the drain lasts 5 s whatever the handler's timeout (`GrpcServer.java:47,171`). The worker's identity and leases end with its stream (`ConsumeStream.java:92,275`). `grpc.md` says only that the messages move.
- **Fix:** drain for as long as calls are within their timeouts. For kills, let the client resume its identity at another gateway while its calls run.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/gateway-restart-overlaps-calls).
