# unsynced-into-the-reserve

- Status: fixed
- Class: Stops
- Found by: seed 1063, once the simulator's reserve had been restored to 2 MiB

## How it showed

A leader whose disk was slow and almost full was left with 2% of its reserve. That may be too little to free any space.

## Cause

Its followers committed without it, so its writes queued up. The free space, by which it admitted messages, did not count those.

## Fix

A node's free space leaves out all that its replicas have written and not yet synced (`CountingDisk`). What a follower reports now counts the entries that it has just been sent, too.

## Cost

A write counts twice between reaching the disk and its sync, so a disk seems full that much sooner.

## Test

`SlowFullDiskTest`.
