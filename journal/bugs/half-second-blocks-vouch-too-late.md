# half-second-blocks-vouch-too-late

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If a TypeScript worker's gateway is cut off from its peers while the handler blocks the event loop for just under 0.5 s at a time, another worker handles the same message during that call.

- **Promises:** D3, P5, N3; grpc.md: "A call that is under way keeps its messages, since other gateways vouch for its worker"; typescript.md forbids only a block of 2 s.
- **Trigger:** twelve workers with default options each list three gateways, and have a standby. Their calls block for 0.48 s at a time. Their gateway's node, which does not lead the lane, is cut off. That is the only fault.
- **Effect:** 2.1 to 2.2 s after the cut, another worker began the message of 9 of the 12 calls, and of 7 in a second run, at 08532ec7.
- **Control:** the blocks are *longer*, of 0.7 s. None of 12 overlapped.
- **Other lengths:** blocks of 0.45, 0.47 and 0.49 s also showed it. Those of 0.1 to 0.42 s, and of 1.5 s, did not. Nor did a kill or a pause of the node.

It is a hole in 92b63b78, the fix of [busy-handler-starves-its-vouchers](busy-handler-starves-its-vouchers.md), which was tried with kills and pauses only. By reading it is no worse than before that.

## Cause

By reading: the heartbeats' thread vouches only after `QUIET_MS`, 500 ms, with no request from the main loop. A loop that turns every 0.48 s writes in each turn, and each request says `standby` until `#needsVoucher` is true.

A gateway that is cut off still answers, so only `unleased` raises doubt. The gateway says that once a lease is 0.67 s old, and only in answer to a heartbeat, which waits up to a turn. The answer then waits for the port's event, for `setImmediate` and for the next tick.
That is about three turns more, and the standby has yet to connect to the nodes. The leader waits 2.2 s.

Python's `Vouchers._is_needed` vouches as soon as its ticks come late. `worker.ts` has no such rule.

## Fix

`worker.ts` has Python's rule. For 2 s after two ticks have come over 0.4 s apart, a call that is over 0.1 s old is vouched for with no wait for doubt.

In one run of the script, none of 12 calls overlapped.

## Cost

While its event loop is that slow, a worker in a call has two vouchers, each with a link to every node. The load was not measured.

## Test

"a call that slows the event loop is vouched for throughout", in `clients/test`, and [its script](../../testing/repro/gateways/half-second-blocks-vouch-too-late).
