# set-aside-replica

- Status: fixed
- Class: Loss
- Found by: a tester of [the controller's recovery](../lost-changes.md) and [the export](../export.md)

## How it showed

Two disks of a log went back, and it reopened without its newest replica, which its node set aside. That folder had the only copy of 4,572 acknowledged messages.
The node was soon given a new replica of the same log. From then on, every export that included the node ended with `5 and 5 are not of one history`.

## Cause

The export took a data folder for one history, and had no way to read a part of one.

## Fix

It leaves out a replica that was set aside, and names it as missing. It also takes one replica's folder by itself, which serves for a copy that was kept after the original was deleted.

## Cost

None.

## Test

`LostNewsIT.aReplicaThatWasSetAsideCanBeExported`.
