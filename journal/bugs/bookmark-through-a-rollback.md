# bookmark-through-a-rollback

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

`read --bookmark` ran, two disks went back, and 1,500 new messages were acknowledged. The same command then gave 500, said `"gaps":false`, and ended with 0, in two runs of two. That breaks H2.

## Cause

A bookmark had only lanes and offsets. So had an archive's manifest, from which a read goes on in the cluster.

## Fix

Both keep [history stamps](../history-stamps.md). A read ends with an error if a stamp disagrees, if an offset is past its lane's end, or if a lane that it saw sealed has grown.

## Cost

Format 5, for the cluster and the archive's manifests. A read asks a lane once more if the archive has passed the end that it first saw.

## Test

`RolledBackReadIT`, and [its script](../../testing/repro/suspects/bookmark-through-a-rollback).
