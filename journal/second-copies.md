# Second copies of a replay

[named-replay-stored-again](bugs/named-replay-stored-again.md) had two causes. Its page argued that neither could be fixed, and both arguments assumed that the cluster must store whatever it cannot rule out. The options here were weighed by reasoning. Only the chosen ones were built, and none was timed.

## A change of principal

A service is renamed from `a` to `b`, and replays row 51. Or `b` is a second service, whose producer is also called `outbox`. The requests are the same.

| option | verdict |
| --- | --- |
| Refuse a name that another principal holds | `a` stops `b` by taking its name first, and two that share one stop at the upgrade |
| Refuse it only once `a` may no longer produce | No live principal can abuse it. But it misses the usual order: add `b`, restart the service, and only then remove `a` |
| Refuse only the very message that `a` has stored | `a` would have to know `b`'s first row. But it misses an expired row, and lets `b` store the rows around it under new IDs |
| The second where it applies, and otherwise the third, for names that are new to a log | Built first, and wrong twice. A principal that had left [stopped its namesakes](bugs/departed-namesake-stops-a-producer.md), and copies under both [stored every row twice](bugs/renamed-replay-stored-again.md) once both names were known |
| **The third, for every row, until the two differ in one. Report what cannot be compared** | Chosen. We had guessed that two that share a name would search after each failover, and stop at the first equal rows. A committed note that they differ prevents both |
| The same, but refuse what cannot be compared | No second copy at all. But a second service called `outbox` could not start in any topic that is older than its retention |
| Try every principal for every name, at each election | It needs no note of who shares. But an ID takes 256 hashes, and a leader would compute 20,000 for each principal as it takes over |
| Search for equal contents under any name | It needs no names, but every new name would wait for a search of its lane |
| A register of names in the controller | A first write would wait for the controller |

An ID is a hash, so a log must guess a namesake's principal to find it. It tries the unnamed one, those in the rules, and those that it has noted in the topic. A tag of the name in each row of watermarks would need no guess, but it needs an index, changes a fixed layout, and is missing from rows that are inferred from copies.

Namesakes can also meet in a merge, where neither name is new. So a name tries the principals again whenever it writes outside the positions that it has used in that log. It misses a pair that meets within those, if neither was ever known where the other wrote.

A row waits 3 s at most, or `a` could hold `b` up with a long lane. It waits even if its copy is known to have expired, since a replay's later rows arrive meanwhile, and the watermarks have the digest of `a`'s last. A refusal does tell `b` that `a` has sent that very message. It does not say who `a` is.

Logs decide apart, so one may store a row for `b` while another refuses. Under the alias that row would be stored again. So a row that `b`'s own watermarks cover is unproved there.

## Rows that had expired

A copy infers watermarks from its messages, so it [knew nothing](bugs/expired-replay-stored-again.md) of rows that had expired at the source.

| option | verdict |
| --- | --- |
| A restore reads the whole archive | With 90 days kept and one retained, it reads 90 times as much, in a disaster. It misses what expired before the archive began, and does nothing for a mirror. It is now the fallback for an archive with no names |
| Watermarks in each manifest | 20,000 names, three times a second |
| Carry the source's watermarks at once | They cover rows that are yet to be copied, which a replay could then not fill in |
| **Read them, wait until the copiers have passed all that the topic then had, and carry them** | Chosen. They arrive as inferred marks, so a switch still overrules them |

A copy that begins after rows have expired also gets them at once, before its first message. Until it has caught up, one of two things is wrong: an expired row is stored again in silence, or an uncopied one is unproved. The second is loud.

## A name that was dropped

| option | verdict |
| --- | --- |
| Never drop one | The heap would grow with the cluster's age |
| Search for every new name, once any has been dropped | Every first write would wait for a read of all the lanes |
| A sketch of each bucket's highest number, as rows of watermarks | It needs no new format. But a new name begins at a low number, so a few thousand drops would make every one search |
| **A Bloom filter, and a search on a hit** | Chosen. By calculation, 2²¹ bits and three probes take one new name in 65 for a dropped one at 200,000 drops |

The filter fills with age. That costs time and never an answer, and only in topics that have dropped names.
The search commits what it finds as inferred watermarks, so the usual checks then judge the replay. If a lane retains none of the name's rows, [nothing can](bugs/unprovable-replay-stored-again.md), and health says so. A false hit of the filter is reported too.

**What is left.** Once the name has stored a row in a log, that log takes its watermarks for whole. A lane that arrives from another log that had dropped the name is read only if it comes within a minute, under the same leader.

## The rules in full

This is how 0.3.0 behaves. [The manual](../docs/named-producers.md) has what a user must do.

### Namesakes

Without an alias, a log compares a row with those of the name's *namesakes*: other principals' producers of the same name and topic. It makes no difference whether they may still produce.

| a namesake has passed the row's number, and | the row |
| --- | --- |
| stored that very message under it | fails as unknown, and the error names the remedy. So copies under two principals store nothing twice: whichever is second stops |
| stored another message under it, or none | is stored. The two are different producers, and that log compares them no more |
| its row has expired, or is not found in time | waits 3 s, and fails if another of the name's rows proves equal by then. A namesake's last row can always be compared. Otherwise it is stored, and [reported](../docs/named-producers.md#possible-second-copies) |

So nobody can stop a producer just by taking its name: it takes an equal row. If two different producers share one, and the first row that a log compares is equal in both, turn the check off with `alias checkout checkout payments`. Do not rename either while it has unconfirmed rows.
A row that a principal stored under its own name before it had an alias is [unproved](../docs/named-producers.md#unproved-rows) afterwards.

These replays are neither refused nor reported, so they need the alias:

- Before `cluster upgrade`: a send that another node relays, and copies under two principals once their log has changed its leader.
- Copies that had both been storing in a log before that upgrade.
- A namesake whose principal lost its rule before that upgrade, or is not among its topic's first 64.
- Namesakes that had never written to the same log until a seal brought them together, if the second had by then written on both sides of the row's position.

The metric `braid_doubtful_appends_total` counts the rows that are stored in doubt.

### Spare names

In [format 5](../docs/upgrades.md), a log also keeps the names that have been silent for 7 days, and those that it finds in a mirror's or a restore's messages. So a replay stores nothing twice after a silence. A planned switch carries them to a site in format 5.
The same holds after a forced promotion or a restore. In format 6, copiers also carry the source's names and principals, so rows that had expired there are [unproved](../docs/named-producers.md#unproved-rows), and are not stored again. That needs both clusters in format 6, and a copier of this release that has caught up once.

They count towards no principal's limit, and have half of the room that other names leave: up to about 40,000 in a log, on nodes with three replicas each. Beyond that, the topic with most loses its oldest. Copied messages of Kafka and unnamed gRPC producers take that room too.
A log keeps a filter of the names that it has dropped, which takes 256 KiB. If one comes back, its sends wait while the log reads the topic's lanes for its rows. So do those of a few new names in that topic: one in 65 once the log has dropped 200,000, and most once it has dropped two million.
A row is stored again, under the same ID, if its name was dropped and the row has expired too. That is [reported](../docs/named-producers.md#possible-second-copies). It is not for one whose name was dropped before format 6, or whose last message was stored or copied in format 4.

### Room for names

- A name takes about 210 bytes of heap in each log that has had a lane with its messages, and 48 more for each further lane of that log in which it has sends in flight. That counts as deduplication state.
- A principal may have about 63,000 names in a log, over all topics, on nodes with three replicas each. Giving every node an `-Xmx` of 1.2 GiB or more makes that 120,000. Every eight names of other principals lower that by three.
  At the limit the principal's new names wait, and fail at their deadlines. `braid_refused_name_appends_total` counts those refusals. So reuse names, and do not make one for each process.
- After a seal, a child in another log fetches its parent's names, at up to a million a second from each log. Named sends to the positions that changed logs wait until then, and need the parent's log to have a leader. No other send waits.
- Seals may bring a principal to twice its limit in a log. Beyond that, its named sends to the keys that arrived last wait until some of its names expire, a topic of its is deleted, or the nodes get more heap.
