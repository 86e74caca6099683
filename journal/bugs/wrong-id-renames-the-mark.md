# wrong-id-renames-the-mark

- Status: open
- Class: Stops
- Found by: a tester of the replicas, in the fourth session

## How it showed

A node that is started on the folder of another ID must end with 2 and change nothing (O11). It does end with 2, but renames the empty file `start-…`.
No harm was seen. The folder counts as having run, so a backup that is then copied over it is refused as a mix of two copies until the folder is emptied.

## Cause

It came with the fix of [restore-over-a-folder](restore-over-a-folder.md). `DataFolder.lock` marks the start, and the broker reads the folder's ID later.

## Why it is open

The mark could wait for the first change to the folder, in whichever queue makes it. That was not tried: the mark guards against a worse bug, and no time was left to check such a change.

## Test

`CommandLineIT.aNodeOfAnotherIdRenamesNothing`.
