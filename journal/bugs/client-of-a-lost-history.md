# client-of-a-lost-history

- Status: open
- Class: Stops
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator

## How it showed

A lane split, and its log then lost that seal with two disks. A producer that had run on did not get its next send saved in a minute.

## Cause

A client's map only moves forward. It keeps the lost lanes, or a term that is higher than the reopened log's.

## Why it is open

No fix was built. A client cannot tell such a log from a node that is behind, whose answers it must ignore. Restart the clients after a rollback.

## Test

`UnrepairedRollbackTest.aProducerThatRanOnLeavesALaneThatWasLost`, marked.
