# one-address-one-relay

- Status: fixed
- Class: Delays
- Found by: the author of the shared relays, in `sim crowd`

## How it showed

Every producer was given one machine number, and the load began at its full rate. Three relays had queues of 3.7 s, and the run did not recover.

## Cause

A machine's producers [share relays](../relays.md), which they chose by their own address if it was in the nodes' /16. Containers behind NATs may all have one such address, as 10.0.2.100 is beside nodes in 10.0.0.0/16.
`Crowding` asks the excess producers to leave, but at full load its requests wait in the same queues.

## Fix

A node's `Welcome` gives the address and port that it sees. A producer chooses by its own address only if both are the same, and otherwise by a number that is random for each process. The guess from the prefix is gone.

## Cost

A welcome is 7 bytes longer. Behind a NAT, only the producers of one process share relays.

## Test

`MachineNumberTest` shows the choice, and not the overload.
