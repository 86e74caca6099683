# down-deletes-another-cluster

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

`cluster down --delete` deletes a cluster other than the one last started.

## Cause

`ClusterCommand.down` calls `Latest.forget`, so the next one falls back on the usual folder, which holds another cluster.

## Fix

None yet.

## Cost

None yet.

## Test

`CommandLineMistakesIT.downDeletesTheClusterThatWasLastStarted`.
