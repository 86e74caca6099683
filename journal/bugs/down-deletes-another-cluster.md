# down-deletes-another-cluster

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

`cluster down --delete` deletes a cluster other than the one last started.

## Cause

`ClusterCommand.down` calls `Latest.forget`, so the next one falls back on the usual folder, which holds another cluster.

## Fix

`cluster down` forgets only the seeds and credentials, and only if it stopped the latest cluster. The folder stays the default until the next `cluster up`, which records it before it starts anything. So a second `down --delete`, or one after a start that failed, says that there is no cluster.

## Cost

None.

## Test

`CommandLineMistakesIT`: `downDeletesTheClusterThatWasLastStarted` and `downDeletesNoOtherClusterAfterAStartThatFailed`.
