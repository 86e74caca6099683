# restore-over-a-folder

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the operator's tools

## How it showed

A backup was copied over folders that had not been emptied. Every replica then said that it had lost data, and waited for an intact disk, which was not the trouble. The third stage only added a sentence to the runbook.

## Cause

Files that the backup lacks stay behind, and nothing showed that a folder was a mix. A later segment passed for proof of a hole.
By a reading, worse could follow. A later segment may continue a log, and a later replica's folder makes the node delete the restored one.

## Fix

Each start renames one empty file, `start-…`, in the data folder (`DataFolder.markStart`). A backup that is copied over a folder that has run since leaves two, and the node refuses it by name before it changes anything.
That holds for a backup by the runbook, of stopped nodes of this version.

## Cost

**Format.** One empty file in each data folder. Old folders open.

## Test

`FileDiskTest.aBackupThatWasCopiedOverALaterFolderIsRefused`.
