# cloned-kafka-producer

- Status: fixed
- Class: Loss
- Found by: the port's author, who documented it, and a tester of the port

## How it showed

A producer stored sequences 0 to 2, and its lane was split. Another connection then sent other contents under the same producer ID and sequence 1, as a clone of the process would. That record was acknowledged, and never stored.

## Cause

The port believed `PRESUMED_DUPLICATE`, which says only that the number has been passed. A batch that is overtaken gets the same answer, which is probably how [kcat once lost nine records](../kafka-port.md#the-first-batch-is-not-always-the-oldest).

## Fix

The port reads such a record back from its lanes, with the `RecordFinder` that gRPC's unnamed producers use. If it is not found, the connection is closed and the batch is not answered.
So an acknowledgement no longer rests on how the client behaves.

## Cost

A retry that crosses a seal or a restart waits for a search. Other writes cost nothing more. A clone learns of its failure only at its delivery timeout, and so does a retry whose first copy retention has already deleted.

## Test

`SequencesIT.aCloneIsNotAcknowledgedWhereATrueRetryIs`.
