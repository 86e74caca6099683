# offline-read-through-a-rollback

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After two disks go back, `read --offline --bookmark` skips messages that were acknowledged since, and ends with 0.

It breaks H2, and recovery.md's word that such a bookmark stops with `has gone back`. The copier was down, and a read with the archive gave 200 messages from the cluster. Two disks went back to before those. 1,000 new messages were acknowledged and archived.
The same bookmark with `--offline` then gave 800, and said `"gaps":false`. It showed in 2 runs of 2, and also on a5a6928b. With no rollback it gives 1,000.

## Cause

`ArchiveReader.give` drops whatever `bookmark.given()` has passed, by offset alone. Only `LiveLanes.requireHistoryOf` compares the bookmark's stamps, and only with lanes that the cluster still has.
So by reading, a read that is not offline skips them too, once the lane has been retired.

## Fix

A bookmark keeps the stamps of the lanes that it read at the cluster. A manifest has the stamps of each object's messages, and the archive's reader compares the two before it gives or drops any.

## Cost

Two fields in format 5. What was written before `cluster upgrade` has no stamps.

## Test

`RolledBackReadIT.aBookmarkOfTheLostHistoryIsRefusedByAnArchiveOfTheNewOne`. [Its script](../../testing/repro/suspects/offline-read-through-a-rollback).
