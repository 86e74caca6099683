# delete-before-a-checkpoint

- Status: fixed
- Class: Loss
- Found by: a tester's reading

## How it showed

A replica's checkpoint named files that had been deleted, so a crash just then cost it its copy of a segment. It takes a slow sync of the open segment, during which one closed segment is replaced twice.

## Cause

Checkpoints and deletes wait for the tail's syncs, and swaps do not. A delete spared the files of its own checkpoint and of the present state, but not those of a checkpoint that was waiting between the two.

## Fix

`Archive` keeps every checkpoint from the last that it has written to the last that waits, and deletes no file that any of them names.

## Cost

None.

## Test

`ArchiveTest`.
