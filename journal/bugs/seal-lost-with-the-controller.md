# seal-lost-with-the-controller

- Status: open
- Class: Loss
- Found by: the developer who fixed [controller-forgets-a-change](controller-forgets-a-change.md), of which it is the rest

## How it showed

One of the controller's nodes is down. A lane moves from a log on the controller's three nodes to another log. The other two nodes then start on snapshots from before that.
Every node that knows of the seal is refused, so logs that lost no disk stop too. If those nodes start first, the controller's nodes take their directory, and it is the first log's leaders that stop.

## Cause

That log has lost two disks as well, and with them the seal. Its parent takes the keys again while the child exists, so no directory is true of both logs. The same goes for a log that has lost a child's birth.

So it does if a log has moved, and the two snapshots reopen it with its earlier members. Its later members are then refused, though they may be a majority of it.

## Fix

None was built. The log would have to commit the lost seal again, which orders what it has taken since before the child's older messages.

The nodes delete nothing. **Do not empty their folders, or vouch for their peers.** Export their messages.

## Cost

None.

## Test

`LostChangeTest.andTheirOtherLogsGoOn`, and the late cases of `soDoPlacements`, marked.
