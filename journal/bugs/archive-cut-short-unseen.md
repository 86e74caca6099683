# archive-cut-short-unseen

- Status: fixed
- Class: Wrong answers
- Found by: a model, in a review of what the manual admitted

## How it showed

By reading: `archive status` called an old copy, or an archive whose newest manifests were deleted, 0.0 s behind.

## Cause

The status gave the lag of the copiers' group, which a copy of the archive shares.

## Fix

It also compares that group's offsets with the newest manifest, and fails if the archive lacks any. Without the cluster no check is possible: such an archive is just what a sound one was earlier.

## Cost

None.

## Test

`ArchiveFaultsIT.anArchiveThatCannotGoOnCommitsNothingMore`.
