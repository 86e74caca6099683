# wrong-id-renames-the-mark

- Status: fixed
- Class: Stops
- Found by: a tester of the replicas

## How it showed

A node that is started on the folder of another ID must end with 2 and change nothing (O11). It does end with 2, but renames the empty file `start-…`.
No harm was seen. The folder counts as having run, so a backup that is then copied over it is refused as a mix of two copies until the folder is emptied.

## Cause

It came with the fix of [restore-over-a-folder](restore-over-a-folder.md). `DataFolder.lock` marked the start, and the broker read the folder's ID later.

## Fix

The folder's ID is read between the lock and the mark.

## Cost

A start reads the saved directory twice.

## Test

`CommandLineIT.aNodeOfAnotherIdRenamesNothing`.
