# unmounted-archive

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

An archive's volume was unmounted for a few seconds under a running copier. It wrote 1,000 of 3,000 messages beneath the mount point and committed them, retention dropped them, and the restore failed on a missing manifest.

## Cause

Each write made every missing folder again, and the keeper numbered its next manifest from memory.

## Fix

A folder store neither makes again a topic's folder in which it has written, nor takes it for empty. A keeper adds a manifest only to a store that still has the one before, and [progress follows the manifest](../progress-follows-the-manifest.md). A process that has written one archive goes on with no other.

## Cost

A read for each manifest. A copier that is *started* while the volume is away begins a second archive, as in any new place; the first one's group holds retention meanwhile.

## Test

`FolderStoreTest.aFolderThatHasGoneIsNeitherMadeAgainNorTakenForEmpty`
