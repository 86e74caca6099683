# small-files-are-never-scrubbed

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

A bit flipped in a log's `epochs` on two nodes, 20 s apart. After a restart the log stayed closed, with every message intact on three disks.

## Cause

Only a start read the small files.

## Fix

`SmallFileScrubber` rereads each log's `checkpoint`, `term` and `epochs`, and the node's own files, with a rest of 5 s. One that is damaged or missing is saved again from memory.

## Cost

A few reads of the device for each log every 5 s. A large checkpoint lengthens the rest, by `scrub-bytes-per-second`.

## Test

`ScrubTest.aFileThatGoesBadOnEachNodeInTurnCostsNothing`, `DeclaredRestoreTest.andDamageToEachOfItsFilesInTurn`, and the script of this name in `testing/repro`.
