# late-call-is-vouched-too-late

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

When a gateway is cut off from its peers, a call that begins near the end of its lease is vouched for too late, and another worker handles the same order during it.

- **Promises:** D3, P5; grpc.md: "A call that is under way keeps its messages, since other gateways vouch for its worker." It is a hole in the fix of [gateway-restart-overlaps-calls](gateway-restart-overlaps-calls.md).
- **Trigger:** a Python worker with a backlog makes calls of 20 ms. Its gateway's node is cut off from its peers, and goes on sending what it has read ahead. About 1.8 s later one call takes 6 s. The worker lists three gateways, and reaches them all.
- **Effect:** from 0.45 s into that call, another worker handled about 240 of the order's messages.
- **Control:** the slow call begins a second earlier.

## Cause

`_needs_voucher` wants a call that is over 0.1 s old, and is asked only every 0.25 s. So no voucher runs while calls are short, though the client has long known that it is `unleased`.
A call may begin until the lease's last moment, and the leader waits only 0.2 s beyond that (`LEASE_WAIT_NANOS`). The voucher starts 0.1 to 0.35 s into the call, and must then connect. By reading, `worker.ts` does the same.

## Fix

A gateway lets no call begin in the last 0.5 s of a lease. That leaves any client, old or new, 0.7 s in which to be vouched for.

## Cost

A gRPC worker pauses when its leases are 1.5 s old, and not 2. A voucher that takes over 0.35 s to connect may still be late.

## Test

`InboxTest.noCallBeginsInThePartOfALeaseThatIsKeptForVouching`, and [its script](../../testing/repro/gateways/late-call-is-vouched-too-late).
