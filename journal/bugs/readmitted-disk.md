# readmitted-disk

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A replaced disk is admitted again and testifies as intact. 31 of 240 were never delivered.

## Cause

A replaced node is left running. Later one disk is wiped while the replacement is cut off, though intact. The controller admits the old disk again after 2 s of silence, and it testifies as an intact one, so the log reopens without what only the wiped disk and the replacement held. Two of the three replicas that acknowledged have survived. See review-logs.md, "Not fixed".

## Fix

None yet.

## Cost

None yet.

## Test

`ReadmittedDiskIT`, `ReadmittedDiskTest`; `check/run readmit`.
