# renewed-batch-never-times-out

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

A gRPC worker whose round trip to its gateway grows past 1.5 s begins no call, and keeps its slices for as long as that lasts, beside an idle worker. Nothing is reported.

- **Promises:** P5 and G2.4; N47, by which a call that waits times out like any other; and grpc.md, which asks only that a link carry 32 KiB in 2 s. [slow-link-shortens-a-call](slow-link-shortens-a-call.md) says that a batch which waits for a whole timeout "is still withdrawn". It is not.
- **Trigger:** two Python workers share a group. Their handler returns at once, and its timeout is 5 s. A proxy then delays one worker's link by 0.8 s each way, as a full queue on an uplink does. It loses nothing, and no node fails.
- **Effect:** that worker handled nothing, and its lane was 40.6 s behind when the run ended. Of 265 messages, 28 were not handled 30 s later; with 1.2 s each way, 78 of 297. `group describe` showed the worker as `taking`, with no stuck message. Health said healthy, and the client logged nothing.
- **Control:** 0.5 s each way. All were handled within 1.5 s.
- **It does not show on a5a6928b.** There all were handled within 2.4 s at 0.8 s each way. At 1.2 s the batch timed out, and the other worker had handled all within 5.1 s.

It showed in 2 runs of 2 at 212b07b6.

## Cause

By reading, two recent fixes meet.

- Since 6817cc65 a batch may begin at most 1.5 s after the request whose clock dates it. So with a longer round trip every batch, and every renewal, arrives too late, and the client asks again.
- Since 7a813782 each renewal starts the timeout again (`ConsumeStream.renew`, `Inbox.start`, `allowToBegin`). Renewals have no limit, so the call never times out. Heartbeats keep the stream, and the gateway keeps the leases.

`worker.ts` renews in the same way.

## Fix

The gateway notes when a batch is first renewed. If it is still being renewed a whole timeout later, or 2 s if that is longer, and no result has come meanwhile, the gateway returns the worker's slices and ends its stream.
In one run of the script, the other worker then handled all 342 messages within 7.3 s.

A first fix timed the call out instead. That [blamed its messages](uncalled-message-is-blamed.md), and [hit a sound worker](late-batch-times-out-a-sound-worker.md).

## Cost

One entry in a map for each batch that is renewed. A worker on such a link [still handles nothing](far-worker-handles-nothing.md), where on a5a6928b it did at 0.8 s each way. Its messages wait for a timeout before they move: 30 s by default.

## Test

`GrpcReconnectionIT.aBatchThatIsRenewedForAWholeTimeoutIsWithdrawn`, and [its script](../../testing/repro/gateways/renewed-batch-never-times-out).
