# large-packets-dropped

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A leader that gets only small packets seems well and keeps its log, so writes wait for the whole fault. A controller in that state lists healthy nodes as down.

## Cause

Welcomes, probes and followers' answers are small, so the leader seems well. A relay's `Outlet` takes the same path. The controller's `Liveness` takes its own deafness for the other nodes' failure.

## Fix

None yet.

## Cost

None yet.

## Test

`PromisesIT`, which runs `check/run mtu`.
