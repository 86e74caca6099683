# Proving duplicates: the leader reads the record back

**Decision.** A watermark still decides what is stored, but no longer what is confirmed. For a number that was passed, the leader finds the record, in memory or in the lane and its ancestors.
It answers "duplicate" if it is there, "conflict" if it is not, and "unknown" if retention has dropped the place where it would be.

**Problem.** [A watermark](named-producers.md) repeats the producer's own claim that all lower numbers are stored. An auto-increment column or a database's failover makes that claim false, and testers then saw rows [confirmed and deleted](bugs/presumed-duplicate-is-not-stored.md) that were never stored.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| `flush` throws for every presumed duplicate | An honest replay after a split or a restart would need an operator |
| Carry each name's ranges of stored numbers through seals and checkpoints | A range shows that a number was used, and not for which message, so it would confirm the rows that [a failover](bugs/outbox-after-a-failover.md) renumbers. And a log sees a scattered part of a name's numbers, so it would have nearly a range for each |
| A fingerprint for every number, for 7 days | 12 bytes a message, copied at each seal |
| The client searches | It may have no right to read, and released clients would go on losing rows |
| **The leader searches** | Chosen. It needs no new format, and serves every language and the released clients |

## How it is bounded

`NumberScan` reads backwards in growing windows, until it finds the record. It keeps the fingerprints that it passes, so one pass serves a whole replay.
A log keeps 65,536 of them, and has four reads in flight. It holds no append meanwhile: the producer is told "busy", and asks again.

Memory may prove that a record is there, but not that it is absent. The first form trusted it, and told a replay after a forced promotion "not written" of a row that the mirror had copied.
The second took a lower number for proof of absence, since a producer's numbers rise in a lane. They do not where a mirror or a restore has interleaved several lanes.
So a search now ends at a lower number only if the log's memory also says that another message has its number, after the first that it stored itself. Otherwise it reads all that is retained, and in a trimmed lane the answer is "unknown".
That made every skip unknown in a topic older than its retention. So memory of a skip [is trusted again](bugs/skip-is-unknown-in-an-old-topic.md), where the log knows that no copy or dropped name can belie it.

## What is left

- The proof ends with retention: one of the first 60 random seeds, which retained 27 KB, had an honest replay fail at every start. The caller may then vouch for its numbers, with `replaying`.
- A gateway still searches for the records of its own sessions, with other code.
- [A number that is reused in another log](bugs/number-reused-across-logs.md) is stored.
