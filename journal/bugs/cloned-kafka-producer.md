# cloned-kafka-producer

- Status: open
- Class: Loss
- Found by: the port's author, who documented it. A tester of the port showed it

## How it showed

A producer stored sequences 0 to 2, and its lane was split. Another connection then sent other contents under the same producer ID and sequence 1, as a clone of the process would. That record was acknowledged, and never stored.

No honest client lost a record in [the runs that followed](../kafka-port.md#an-independent-test).

## Cause

The port believes `PRESUMED_DUPLICATE`, which says only that the number has been passed.

## Fix

None. [`kafka-read-back.patch`](../trials/kafka-read-back.patch) reads such a record back with gRPC's `RecordFinder`, and hangs up if it is not found. The test then passes.

But in `kafka_sale`, on three overloaded cores, an honest producer's record was then acknowledged 26 s after it was stored, while its requests timed out again and again.
The likely cause, which was not traced, is that a search is abandoned when the client's timeout closes the connection, and that the next has more lanes to read. At its delivery timeout such a client would store second copies.

A search would have to outlive its connection, or be needless: each producer's last five checksums could be committed in one place.

## Test

`SequencesIT.aCloneIsNotAcknowledgedWhereATrueRetryIs`.
