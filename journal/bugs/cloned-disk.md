# cloned-disk

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A node is cut off, and a second machine is started on a snapshot of its disk. A partition then leaves each copy beside one of the other nodes. Both sides acknowledged sends, and one side's were lost.

## Cause

Two copies of one disk have one incarnation, so the fence between nodes could not tell them apart.

## Fix

The epochs of [readmitted-disk](readmitted-disk.md). The copy that starts takes a new epoch, which both witnesses save before it takes part. Every message between replicas carries its sender's epoch, and a Raft message or an intact testimony from a superseded one is dropped (`EpochFile.admits`). That copy is told, counts as having lost data, and must inquire again. None of this depends on addresses.

A copy of a running process, memory and all, never starts, and is not noticed. Nor is a copy that is vouched for, or has `trust-disk`.

## Cost

That of [readmitted-disk](readmitted-disk.md).

## Test

`ClonedDiskTest`; and the seeds, by `PastBugsTest`.
