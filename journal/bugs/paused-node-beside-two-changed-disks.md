# paused-node-beside-two-changed-disks

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Loss. B8, N3, D10.
- Trigger: node 3 is cut off, and node 1 paused. Beside 3, node 1 is replaced by an empty disk and node 2 by a snapshot, while the first 2 runs on. The first 1 wakes.
- Effect: both sides acknowledge sends. Once the cut is mended, 1,000 of the 1,000 that the two original, intact disks saved are not in the topic. Health says healthy, and names no folder.
- Runs: 2 of 2. Control: node 1 is stopped and started; its side acknowledges nothing.
- Cause: only a restart asks the witnesses (journal/resuming.md:48-50). The originals are then fenced as lost, and nobody compares their logs.
- Fix: a node that finds it has stood still takes the restart check again. A fenced disk with committed entries that the log lacks should be named in health, and copied as one that was set aside.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/paused-node-beside-two-changed-disks).
