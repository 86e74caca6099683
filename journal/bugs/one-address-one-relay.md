# one-address-one-relay

- Status: open
- Class: Delays
- Found by: the author of the shared relays, in `sim crowd`

## How it showed

Every producer was given one machine number, and the load began at its full rate. Three relays had queues of 3.7 s, and the run did not recover.

## Cause

A machine's producers [share relays](../relays.md), which they choose by their own address if it is in the nodes' /16. Containers behind NATs may all have one such address, as 10.0.2.100 is beside nodes in 10.0.0.0/16.

## Fix

`Crowding` asks the excess producers to leave, but at full load its requests wait in the same queues.
A node could say in its welcome which address it sees, and producers would then choose by that. That was not built.

## Cost

None yet.

## Test

`MachineNumberTest.norIsItUsedIfTheNatHasTheNodesPrefix` shows the choice, and not the overload.
