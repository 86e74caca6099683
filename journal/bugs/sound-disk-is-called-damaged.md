# sound-disk-is-called-damaged

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A node that was refilled logs `the file 'term' is damaged or missing` on a sound disk.

It is a small breach of N3, and loses nothing. It showed on new nodes in both random runs with wiped disks, and by the script. It depends on timing, so one pass proves no fix. The line came with 5b7c08d7, so a5a6928b lacks it.

## Cause

`Recovery` takes the term from the last entry or the fetched checkpoint, so `Tail.setTerm` writes no file until the next election. `Scrubber` expected the file whenever the term was above 0.

## Fix

The file is expected only if recovery found it, or a term has been written since (`Tail.hasTermFile`).
Two other ways to a false report were found by reading, and closed. A file is read again before it is called damaged, in case it was being replaced. And a replica that has stopped ignores a pass that was under way.

## Cost

None.

## Test

`ScrubTest.aRefilledDiskIsNotCalledDamaged`, and [its script](../../testing/repro/upgrades/sound-disk-is-called-damaged).
