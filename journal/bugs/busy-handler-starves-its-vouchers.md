# busy-handler-starves-its-vouchers

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If a node is killed while a Python worker of its gateway is in a call that keeps the interpreter's lock, another worker handles the same message during that call.

- **Promises:** D3, P5, N3; grpc.md: "A call that is under way keeps its messages, since other gateways vouch for its worker"; python.md: the handler "may even keep the interpreter's lock".
- **Trigger:** two workers with default options, which each list three gateways. One is in a call of 16 s, of the 30 that it may take. Its gateway's node is killed.
- **Effect:** 2.3 s after the kill, and 8 s into the call, the other worker handled the same message. It showed in 2 runs of 2 at 212b07b6: one with native calls of 0.4 s, and one with a single call of 16 s (`STEP=16`).
- **Control:** the same call gives up the lock. Nothing overlaps.
- **On a5a6928b it is worse:** the calls overlap before any fault, so the script gives no verdict.

D3 excepts a worker that no leader has heard for 2 s. Here the worker is alive and within the guide's rules, and it is the node that failed.
TypeScript had the same fault: with a handler that blocks its event loop for 1.5 s at a time, the calls overlapped 2 s after the kill, in 1 run of 1.

## Cause

What keeps such a worker alive is gRPC's own pings, on its one connection. The vouchers that must replace that are started and fed by Python threads (`_Stream._vouch_if_needed`, `_vouch`), which wait for the lock.
TypeScript's ran on the event loop that the handler blocks.

## Fix

This was the first fix. The clients have since [replaced their standbys](starved-handler-has-no-standby.md), and the tests below in `clients/test` with them.

A worker that knows several gateways opens one stream of `Vouch` as soon as it has joined, on another gateway than its own. Its requests say `standby`, and hold nothing. What vouches is their absence from a process that is alive:

| client | while its handler starves it | for at most |
| --- | --- | --- |
| Python | gRPC's own threads go on with pings. After 600 ms of pings alone, the gateway vouches | `handler_timeout` from the last request |
| TypeScript | The stream is on [the heartbeats' thread](short-blocks-lose-the-stream.md), which sends requests that vouch | 8 s from the last request |

Python holds its first batch until the standby has answered, for up to 1 s. If its ticks come late it vouches without waiting for doubt, since its reader is late too.
A frozen process sends neither pings nor requests, so it fails as before. The second voucher still starts only when it is needed.

No calls overlapped in these seven runs, and the message came again 2.0 to 2.4 s after the call had ended.

| the node is | Python's native calls | TypeScript's blocks |
| --- | --- | --- |
| killed | 0.08 s, 0.4 s, 16 s | 1.5 s |
| paused | 0.15 s, 16 s | 0.3 s |

With a timeout of 8 s, a native call of 16 s lost its message after 10.2 s, as it should.

Vouching throughout every call would be simpler, but each voucher has a link to every node, so each worker would add to the load on all of them. A standby has no links until it vouches, and closes them 10 s after.

## Cost

- Two fields in `VouchRequest`.
- Each worker has a second stream and connection, with four requests a second, and in Python its threads. So gateways have room for half as many idle workers. The CPU was not measured.
- By reading, a Python worker takes up to 1 s longer to join if its standby's gateway is silent, and about 0.25 s longer to stop or join again.
- If its gateway has failed, a handler that never gives up the lock keeps its messages for a timeout from the worker's last request, which may be later than the call's start.

A starved worker cannot replace its standby. So its call may still overlap another's [if both gateways fail during it, or if it lists only one address, which resolves to one](starved-handler-has-no-standby.md).
Three more holes have been fixed since: [a standby could share its worker's gateway](standby-shares-its-gateway.md), and one could vouch too late, in [Python](late-starved-call-is-vouched-too-late.md) and in [TypeScript](half-second-blocks-vouch-too-late.md).

## Test

`test_a_voucher_stands_by_before_the_first_call_and_learns_of_a_seek` and "a voucher stands by before any call", in `clients/test`; and `GrpcReconnectionIT.aVoucherThatStandsByHoldsNothing`.
Only [its script](../../testing/repro/gateways/busy-handler-starves-its-vouchers) shows that pings vouch, since that depends on real time.
