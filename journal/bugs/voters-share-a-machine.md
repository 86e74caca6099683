# voters-share-a-machine

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A failure during a move leaves two voters on one machine, and they acknowledge between them.

## Cause

Nodes 3 and 4 share a machine. A replica is moving from 3 to 4 when another machine fails.

After 30 s, `Placement.repair` wants the outgoing replica back in place of the lost one, and does not ask whether it `fits` beside the newcomer. The leader promotes the newcomer and removes the lost voter. Two of the log's three voters are now on one machine, and acknowledge messages between them. The loss of that one machine loses them.

## Fix

None yet.

## Cost

None yet.

## Test

`SharedMachineTest`.
