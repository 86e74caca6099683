# slow-commits-grant-no-lease

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

While commits take half a second, nothing is delivered.

Trigger: each commit of a log takes over half a second, as when the disks of two of its replicas are slow.

## Cause

A lease may answer only a status that came before the committed entry was proposed, and a leader remembered only a worker's last two. With slow commits both were too new.

## Fix

It keeps a sample of those of the last 2 s, which is a lease's length (`Member.heardBy`). Commits that take longer than a lease still cannot confirm one.

## Cost

Up to ten more statuses in a node's heap for each worker.

## Test

`SlowCommitLeaseTest`.
