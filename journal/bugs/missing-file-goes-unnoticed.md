# missing-file-goes-unnoticed

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer** of health, which can end in loss; G1.14, A2, O2.
- **Trigger:** a closed segment's `.log` is deleted under a running node, as by a clean-up of old logs. The script does it on each node in turn, 35 s apart, and then restarts them.
- **Effect:** 0 of 3 fetch it again, and health ends with 0 each time. After the restart about 3,100 of 10,000 saved messages are on no disk, and a group stops at the hole. 2 runs of 2.
- **Control:** the file is cut to nothing instead. 3 of 3 are mended, and nothing is lost.
- **Cause:** the scrubber reads the unlinked file through a kept handle (`OpenFiles.java:68`). With under 256 files that handle is never closed.
- **Fix:** have the scrubber open each file by name, and check the open segment's name too.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/storage/missing-file-goes-unnoticed.py).
