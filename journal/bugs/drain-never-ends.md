# drain-never-ends

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

The runbook for a full node (add one, drain it) deadlocks. `StalledRepairTest` fails the same way on half its seeds.

## Cause

The operator follows the runbook for a full node: add a node, and drain the full one.

## Fix

None yet.

## Cost

None yet.

## Test

`DrainAfterAddTest`.
