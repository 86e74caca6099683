# kubernetes-variables

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

An injected `BRAID_SERVICE_PORT` stops the node.

## Cause

Not traced yet.

## Fix

None yet.

## Cost

None yet.

## Test

None yet.
