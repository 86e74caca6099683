# end-moves-before-it-is-confirmed

- Status: fixed
- Class: Loss
- Found by: running `RolledBackCatalogTest` with `-Dbraid.logLoops=2`, and then with other seeds

## How it showed

After a log's disks go back to before a group that starts at the end, that group skips messages that are acknowledged after the rollback.
The test of [end-moves-after-a-rollback](end-moves-after-a-rollback.md) passed on its own seed. Just after fb4bf858, before any change to the broker, it failed on 4 seeds of 7.

## Cause

That fix knows a second adoption by the group's being confirmed. But it asked the directory that the node had saved, and a node saves a new group at once, one change before its confirmation.
The node's live directory can be at that version too, if it came from a peer that had yet to hear of the confirmation.

## Fix

The leader asks the live directory. That alone left 2 seeds of 20 failing.
So once most of a log's voters have restarted, it also adopts no unconfirmed group that starts at the end until the controller has answered its node. Then none of 40 seeds failed, with or without late loops.

## Cost

Such a log adopts no later topic or group meanwhile. Both come from the controller, so the wait is a heartbeat unless that is down.

## Test

`RolledBackCatalogTest.norDoesItWhicheverNodeFirstTellsOfTheGroup`.
