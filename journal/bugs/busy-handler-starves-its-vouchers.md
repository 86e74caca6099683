# busy-handler-starves-its-vouchers

- Status: open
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
[short-blocks-lose-the-stream](short-blocks-lose-the-stream.md), which is marked as fixed, admits the like for TypeScript. Neither the guides nor the known issues do, for either language.

## Cause

What keeps such a worker alive is gRPC's own pings, on its one connection. The vouchers that must replace that are started and fed by Python threads (`_Stream._vouch_if_needed`, `_vouch`), which wait for the lock.
A fix needs a second connection that is open before the call, and whose pings vouch. Otherwise the guides should state the limit.

## Test

[Its script](../../testing/repro/gateways/busy-handler-starves-its-vouchers).
