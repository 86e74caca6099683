# uneven-backup

- Status: fixed
- Class: Loss
- Found by: a tester of the core

## How it showed

Five nodes were restored from snapshots that were a few seconds apart. Health said that all was well. A topic then acknowledged 120 new messages and delivered none, and the next `topic create` stopped two nodes.
Where lanes had split between the snapshots, a fifth of all sends failed for good.

## Cause

Each log recovered to its newest copy, so logs recovered to different moments, and nothing compared them. The controller gave out again the versions and IDs that other nodes remembered with other meanings.

## Fix

Such a cluster is refused. A log's leader looks for a commit of its own log that others remember and it lacks: the controller, for a newer directory or catalog in a heartbeat; any other, for a lane or a seal in the directory.
A deposed leader may lack one too, so it commits one more entry. If it still lacks it then, its node stops and says why. Once the controller has begun a term, [it is the newer node that stops](node-newer-than-the-backup.md), unless it [may give way](released-pledge-returns.md). The runbook now says how to take a backup.

If only the controller is behind, it now [takes its changes back](../lost-changes.md) from the newer nodes, and the cluster runs.

A difference once went unseen if the older side had made as many changes of its own. The controller now gives out no ID until it has heard every log, and a leader compares what each lane is, and not only whether its ID is in use.
The restore itself stays outside promise 1: a child whose parent's log lost the seal goes unseen, if no copy has a directory that knows of that seal.

## Cost

An uneven backup in which lanes differ cannot be started. Nor can a cluster go on after a false `vouch` has cost it a seal.

## Test

`UnevenBackupIT`.
