# clones-share-ids

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

Two clones of a process are acknowledged for different messages under one ID, so a ledger drops one.

## Cause

An ID was a producer's ID and a counter, and clones share both. If they write to different lanes, [no digest is compared](../cloned-producers.md).

## Fix

No broker can refuse the second clone, since the two may write to logs that cannot reach each other, and a process cannot tell that it has been cloned. So the ID itself tells the messages apart.
It has a third part, `fingerprint`: 64 bits of the record's SHA-256. A record also has a salt, the low bits of the clock at its send, so that equal contents are still two messages. A send that was buffered when the process was cloned has one record, and so one ID.

A record with no salt has no fingerprint, so all that was stored before keeps its ID and its text.

## Cost

- **API.** `MessageId` has a third part, in its text too. A ledger that keys on `producer()` and `counter()` works as before, and stays exposed to this bug until it adds `fingerprint()`, with 0 for its old rows. `PostgresLedger`'s table needs that column and key, and fails without them.
- **Protocol.** Version 3; earlier clients and nodes are refused by name.
- **Format.** A record is 4 bytes longer, and a dead letter has one more header. Earlier versions cannot read either.
- **Speed.** The producer and each worker hash each message once.

## Test

`ClonesShareIdsTest`, `SharedProducerIdTest`, `RecordsTest.idsArePinned`.
