# missing-file-goes-unnoticed

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A closed segment was deleted under each running node in turn. None fetched it again, and health said healthy. After a restart, about 3,100 of 10,000 messages were on no disk.

## Cause

The scrubber read the file through a handle that the node had kept open. Nothing looked at the open segment at all.

## Fix

The scrubber opens each file by name (`Files.uncached`), and so does a recovery. Every 10 s it also checks that the first and last committed entries of the open segment are still in a file. If not, the replica counts as damaged, and copies the log.

## Cost

A few system calls for each log every 10 s. Two replicas that lose their open segments within 10 s now stop their log at once, and not at their next start.

## Test

`FileDiskTest.aDeletedFileIsMissedThoughItIsStillOpen`, `ScrubTest`, and the script of this name in `testing/repro`.
