# clones-share-ids

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

Two clones of a process are acknowledged for different messages under one ID, so a ledger drops one.

## Cause

Two clones of a process write to different lanes, so no digest is compared. Both are acknowledged under one ID, and a ledger that drops duplicates by ID drops a payment. See cloned-producers.md.

## Fix

None yet; one is left to try. No broker can refuse the second clone: the two may write to logs that cannot reach each other, and no write may wait for a third party. Nor can a process tell that it has been cloned. So the ID itself must tell the messages apart.

| Option | Verdict |
| --- | --- |
| A new producer ID after each lost connection | A clone's first messages leave on its dead connection, and are then in doubt under the old ID |
| Random bits in the counter | About 26 are spare, so a restored process that sends a million messages still shares an ID once in 70 restores. And the counter is promised to count from 0 |
| Mix the contents into the producer's half | A producer could then choose contents that forge another's ID |
| A third part of the ID: a fingerprint of the record | Sound, and changes no stored byte. But it changes `MessageId`, dead letters, `group skip` and every ledger's key. This is the one to try |

## Cost

None yet.

## Test

`ClonesShareIdsTest`.
