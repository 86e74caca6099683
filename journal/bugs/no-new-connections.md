# no-new-connections

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

If a leader takes no new connections, a new producer waits for the whole fault, since relays dial on demand too.

## Cause

The detour needs a new connection too: `Outlet.dial` opens its own on demand, and closes it when idle. Raft's old connections keep the node in the lead.

## Fix

None yet.

## Cost

None yet.

## Test

`PromisesIT`, which runs `check/run syn`.
