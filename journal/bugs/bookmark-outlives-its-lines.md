# bookmark-outlives-its-lines

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

After `read --bookmark place >> FILE` and a power cut, the file had 1,000 of 2,000 lines, and the bookmark had passed them all.

## Cause

Nothing synced the output.

## Fix

`read` and `consume` hand their lines over through `StandardOutput`, which syncs a file. The bookmark and its folder are synced after that.

## Cost

Three syncs every 2 s.

## Test

`ConsumeIT.linesThatAreNotSyncedMoveNeitherAGroupNorABookmark`
