# no-new-connections

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

If a leader takes no new connections, a new producer waits for the whole fault, since relays dial on demand too.

## Cause

The detour needs a new connection too: `Outlet.dial` opens its own on demand, and closes it when idle. Raft's old connections keep the node in the lead.

## Fix

Tried, and undone. Each node kept an `Outlet` open to the leader of every log that it follows, and a principal used it while its own went unanswered. That passed `NoNewConnectionsTest`.
But with it two cases of `SplittingTest` failed (`aCliffOfFiveTimes…` at 54 ms, and `shortBursts…` with a needless seal). They relay nothing, so the extra connections probably only changed their random draws; those faults must be mended first.

## Cost

None yet.

## Test

`NoNewConnectionsTest`; `PromisesIT`, which runs `check/run syn`.
