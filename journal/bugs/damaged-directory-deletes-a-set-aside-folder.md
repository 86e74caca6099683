# damaged-directory-deletes-a-set-aside-folder

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A node set a folder aside, got a new replica of that log, and restarted with a flipped bit in `node/directory`. It deleted the folder, which had the only copy of 250 messages.

## Cause

Only that file listed what was set aside, and of a log's two folders a start deleted the earlier.

## Fix

A folder that is set aside gets an empty file, `set-aside`. A node with no sound metadata goes by those, and keeps the earlier of a log's two folders even if it has none. A copy begins only once the controller answers: with empty metadata it would find no topic, and call the folder copied.

## Cost

A node that crashes while it deletes a replaced folder, and also loses its metadata, keeps that folder until an operator removes it. There is no new format: a5a6928b leaves the file alone while the folder is set aside.

## Test

`CopiedHistoryTest.aFolderStaysSetAsideWhenItsNodeLosesItsMetadata`, and the script of this name in `testing/repro`.
