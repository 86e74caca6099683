# sound-disk-is-called-damaged

- Status: open
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A node that was refilled logs `the file 'term' is damaged or missing` on a sound disk.

It is a small breach of N3, and loses nothing. It showed on new nodes in both random runs with wiped disks, and by the script. It depends on timing, so one pass proves no fix. The line came with 5b7c08d7, so a5a6928b lacks it.

## Cause

From the code, and not confirmed: `Recovery` takes the term from the last entry or the fetched checkpoint, so `Tail.setTerm` writes no file until the next election. `Scrubber` expects the file whenever the term is above 0.

## Fix

None yet.

## Cost

None yet.

## Test

`testing/repro/upgrades/sound-disk-is-called-damaged`.
