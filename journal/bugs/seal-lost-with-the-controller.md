# seal-lost-with-the-controller

- Status: fixed
- Class: Loss
- Found by: the developer who fixed [controller-forgets-a-change](controller-forgets-a-change.md), of which it is the rest

## How it showed

One of the controller's nodes is down. A lane moves from a log on the controller's three nodes to another log. The other two nodes then start on snapshots from before that.
Every node that knows of the seal is refused, so logs that lost no disk stop too. If those nodes start first, the controller's nodes take their directory, and it is the first log's leaders that stop.

## Cause

That log has lost two disks as well, and with them the seal. Its parent takes the keys again while the child exists, so no directory is true of both logs. The same goes for a log that has lost a child's birth.

So it does if a log has moved, and the two snapshots reopen it with its earlier members. Its later members are then refused, though they may be a majority of it.

## Fix

The log commits the lost seal or birth again (`LineageRepair`). If it has sealed the lane in another way meanwhile, the lanes of both histories are listed, and merged into a new one (`LineageMerge`).
A replica whose log has reopened without it is set aside, [its messages are copied](log-with-two-histories.md), and health names its folder. If the later members are a majority, it is the old copies that are set aside, unless they have saved messages. No node stops. [The journal](../lost-lineage.md) has the reasons.

## Cost

Format 4. What the parent took after the rollback is delivered before the child's older messages.

## Test

`LostChangeTest`, `LostLineageTest` and `lineage.pml`; on real processes, `LostNewsIT`.
