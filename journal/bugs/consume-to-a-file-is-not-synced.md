# consume-to-a-file-is-not-synced

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

After `consume >> FILE` and a power cut, the file had none of 2,000 committed lines.

## Cause

Lines were only flushed.

## Fix

`StandardOutput` syncs each batch before it is committed. A sync that has failed is not tried again.

## Cost

A sync for each batch of up to 128 lines, and for each of the last 127 lines of a `--count`.

## Test

`ConsumeIT.linesThatAreNotSyncedMoveNeitherAGroupNorABookmark`
