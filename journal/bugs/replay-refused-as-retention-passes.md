# replay-refused-as-retention-passes

- Status: fixed
- Class: Stops
- Found by: seed 963 of the simulator, on 5e70174c

## How it showed

A named producer's honest replay was refused again and again, with an error that `replaying` does not pass. It came with the proof of duplicates, so a5a6928b lacks it.

## Cause

A search reads each window of a lane forwards. Retention dropped the row after the search had seen a lower number in that window, and before it came to the row. A lower number with no such row after it looks like a skip. Each retry kept that search alive.

## Fix

`NumberScan` forgets the lowest number of a window that retention has cut.

## Cost

None.

## Test

`NumberScanTest`.
