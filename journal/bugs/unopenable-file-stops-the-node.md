# unopenable-file-stops-the-node

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

With one closed segment's permissions taken away, every start ended with status 70, beside two intact peers.

## Cause

Asking for a file's size threw on any error but a missing file.

## Fix

Such a file has an answer of its own, `Files.UNOPENABLE`. A closed segment is fetched again. Any other file of a log counts as a read error, and is given up only once both peers have said that theirs are intact.

## Cost

None is known.

## Test

`FileDiskTest.aFileThatCannotBeOpenedIsNeitherMissingNorAFailure`, and the script of this name in `testing/repro`.
