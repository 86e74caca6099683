# down-deletes-another-cluster

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

`cluster down --delete` deletes a cluster other than the one last started.

## Cause

`ClusterCommand.down` calls `Latest.forget`, so the next one falls back on the usual folder, which holds another cluster.

## Fix

`cluster down` forgets only the seeds and credentials, and only if it stopped the latest cluster. The folder stays the default until the next `cluster up`, so a second `down --delete` says that there is no cluster. After a start that failed, it asks for `--dir` ([why](down-after-a-failed-restart.md)).

## Cost

None.

## Test

`CommandLineMistakesIT`: `downDeletesTheClusterThatWasLastStarted` and `downDeletesNoOtherClusterAfterAStartThatFailed`.
