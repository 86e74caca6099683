# late-starved-call-is-vouched-too-late

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

When a gateway is cut off from its peers, a Python call that begins late in its lease and keeps the interpreter's lock is vouched for too late. Another worker handles the same order during it.

- **Promises:** D3, P5, N3; grpc.md: "A call that is under way keeps its messages, since other gateways vouch for its worker"; python.md: the handler "may even keep the interpreter's lock".
- **Trigger:** workers with a backlog make calls of 20 ms. Each lists three gateways, and has a standby. Their gateway's node, which does not lead the lane, is cut off. From 1.1 to 1.4 s later, each begins one call of 6 s that keeps the lock.
- **Effect:** 2.1 to 2.5 s after the cut, another worker began the same order. At 08532ec7 it showed in 5 of 9 cuts, for 11 of 64 such calls, on a busy machine.
- **Control:** the slow call gives up the lock. None of 56 overlapped, in 7 cuts.

It lies between the fixes of [late-call-is-vouched-too-late](late-call-is-vouched-too-late.md) and [busy-handler-starves-its-vouchers](busy-handler-starves-its-vouchers.md). By reading, 92b63b78 did not cause it, but does not cover it.

## Cause

By reading: `ConsumeStream.VOUCHING_NANOS` lets a call begin until 0.7 s before the leader gives up its worker.
While calls are under 0.1 s old, `Vouchers._is_needed` is false, so each request says `standby`, though the worker knows that it is `unleased`. Then the slow call stops the requests.
`VouchStream` vouches only after `QUIET_NANOS`, 0.6 s, at a tick that comes every 0.25 s. That is up to 0.85 s into the call, and it must then connect to the nodes.

## Fix

While its gateway says `unleased`, a Python worker's standby vouches if any call is running, or one ended in the last 0.6 s. So a late call is vouched for before it begins, and pings only have to carry on.
An idle worker does not vouch, or it would keep its slices from others for nothing.

In one run of the script, none of 38 slow calls overlapped, in five cuts.

Two cases were left, and neither was tried. A worker that has been idle for 0.6 s still relies on pings alone, if a batch reaches it late in a lease. TypeScript has no such rule, since its thread vouches after 0.5 s, which by reading is just in time.

## Cost

By reading: a busy worker's messages leave a gateway that is cut off up to about 2 s later, since it vouches until 0.6 s after its last call.
Any leader's failure makes a gateway say `unleased`, so each busy Python worker's standby then opens a link to every node, for about 10 s. Neither was measured.

## Test

`test_a_call_is_vouched_for_if_the_gateway_is_unleased`, in `clients/test`, and [its script](../../testing/repro/gateways/late-starved-call-is-vouched-too-late).
