# relays-beside-a-clone

- Status: fixed
- Class: Stops
- Found by: the check

## How it showed

A node had been replaced by a copy of its disk, and was left running. In a partition, a producer that could reach every node waited until it ended, though its log had a majority: 8.1 s in one run of three.

## Cause

- A relay that could not dial the new copy fell back on its standing connection to that node, which led to the old copy (`Peers.isOpenTo`).
- A producer that chose a new relay waited for its welcome. If a link to it was open already, as to a node that has moved, none came, and no other relay could be chosen (`NodeRouter`).

## Fix

A relay falls back only on a connection to the listed address. A new relay takes over on its first answer too.

## Cost

None.

## Test

`ClonedDiskTest.relayedSendsFindTheCopyThatHasTheMajority`. It fails without either part. `testing/check/run superseded`.
