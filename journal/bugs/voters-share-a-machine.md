# voters-share-a-machine

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A failure during a move leaves two voters on one machine, and they acknowledge between them.

## Cause

Two nodes share a machine, and a replica is moving from one to the other when another machine fails. `Placement.repair` wanted the outgoing replica back in place of the lost one, and did not ask whether it fitted beside the newcomer. Zones were overlooked in the same way.

A leader had a like flaw. The controller can want two changes at once, if it calls one off that was already made, and the leader then removed whichever unwanted voter lagged.

## Fix

The outgoing replica stays only if it fits (`Placement.mayStay`); otherwise the move ends, and then the lost voter is replaced. And the leader itself removes the voter that leaves the rest on the most machines (`Membership.outgoing`).

For a node that restarts with another's `machine`, see [returns-on-a-peers-machine](returns-on-a-peers-machine.md).

## Cost

Where the outgoing replica does not fit, the log stays on two live voters until a node that fits can be filled.

## Test

`SharedMachineTest`, `MembershipTest.noChangeLeavesTwoVotersOnOneMachine`.
