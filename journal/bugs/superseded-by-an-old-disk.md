# superseded-by-an-old-disk

- Status: open
- Class: Stops
- Found by: a tester's reading in round three's first session

## How it showed

A replaced disk X is admitted again, since its replacement Y was silent for 2 s. Before X has caught up, a second replica is lost for good. If the third was in sync, the log goes on. If it was behind, the log stays stopped even when Y is back, though Y has every message.

## Cause

X takes its [epoch](readmitted-disk.md) when it joins, and from then on may acknowledge entries. So Y counts as having lost data, as the guarantees say of any disk whose place is taken. With the lost replica that makes two, and [no command revives such a log](../holes.md#no-command-revives-a-log-from-one-copy).

## Fix

None. X could copy the log before it takes its epoch, as an empty disk does. But it needs both witnesses to take one, so the loss of either during the copy would then stop the log even with the third in sync; and for good, if X is a restored backup and there is no Y. That is the likelier case, so this was not built.

## Cost

None.

## Test

`EpochsTest.aLogOutlivesALossWhileAnOldDiskCatchesUp`, with one marked case.
