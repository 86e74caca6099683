# repairs-fill-the-disk

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

Repairs take a full disk to 0 bytes, and it stays stuck after every topic is deleted.

## Cause

A node with a full disk is restarted after a topic was deleted and its peers have compacted. Each of its replicas fetches a peer's smaller segment at once, since `SegmentRepair.fits` lets each take half of the reserve and charges no budget. Together they take the disk to 0 bytes free. Every queue then waits for room, and the deletes that would make room are behind those writes. So the node stays stuck even after every topic is deleted.

Segments, the reserve and the pace of copying are an eighth of their defaults. The control has three replicas on the node. It needs the right to mount a tmpfs.

## Fix

A full replica no longer fetches its peers' smaller segments: it compacts its own, by what they retain ([repair-during-merge](repair-during-merge.md)). Repairs of damage borrow from the node's one `RewriteBudget`, as rewrites do, and may keep [only half](hole-on-a-full-disk.md) of the reserve.

## Cost

On a nearly full disk, repairs take turns.

## Test

`RepairsFillTheDiskIT`, `TightDiskTest.norDoTheyAllRepairAtOnce`.
