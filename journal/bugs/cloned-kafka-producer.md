# cloned-kafka-producer

- Status: fixed
- Class: Loss
- Found by: the port's author, who documented it. A tester of the port showed it

## How it showed

A producer stored sequences 0 to 2, and its lane was split. Another connection then sent other contents under the same producer ID and sequence 1, as a clone of the process would. That record was acknowledged, and never stored.

No honest client lost a record in [the runs that followed](../kafka-port.md#an-independent-test).

## Cause

The port believed `PRESUMED_DUPLICATE`, which says only that the number has been passed.

## Fix

The port reads such a record back with gRPC's `RecordFinder`. If it is not found, the connection is closed and the batch is not answered.

A first form of this was withdrawn. In `kafka_sale`, on three overloaded cores, an honest producer's record was acknowledged 26 s after it was stored, while its requests timed out again and again.
The likely cause, which was not traced, is that a search was abandoned when the client's timeout closed the connection.

So `SharedSearches` now keeps each search for 60 s from its start, whatever becomes of its connection:

- A retry joins it from any of the node's threads. The key is the topic, the position and the record's ID, whose fingerprint a clone's record does not share.
- A record that is found is remembered for the rest of that time. One that is not found is forgotten, so the next retry searches again.
- Searches and their waiters are charged to the principal. Kept searches take at most a quarter of its memory. Beyond that, a search ends with its connection.

Committing each producer's last five checksums in one place would need no search, but a second commit for every batch. It was not built.

## Cost

A retry that crosses a seal or a restart waits for a search, and one that moves to another node starts a new search there.
A clone learns of its failure only at its delivery timeout, and its searches can delay those of its principal's other producers.

`kafka_sale` passed in [one run](../kafka-port.md#an-independent-test) on four cores. No request timed out in it, so it does not show that the wait of 26 s is gone on overloaded cores.

## Test

`SequencesIT.aCloneIsNotAcknowledgedWhereATrueRetryIs`, and `SharedSearchesTest`.
