# Kafka consumers

**Problem.** [A partitioned copy](partitions.md) gives each message a lasting partition and offset. Stock consumers need a port that serves it, and somewhere to commit.
[A trial](trials/kafka-consumers/RESULTS.md) with six clients gave the plan, and its traps. This page has what was decided while reading and commits were built. [Groups' membership](kafka-groups.md) came later.

## A second port

The producers' port shows one partition, and Metadata does not say who is asking. The two ports share their sockets, framing, TLS, SASL and accounting, and differ in a `Side`.
It has a setting of its own, which is off. If `kafka = on` had opened it, a running node would have taken a port that may be another's.

## Offsets that no other copy has

A consumer may keep an offset for years. Once a copy is made again, that offset is another message's, and nothing in a fetch says which copy it came from.

| way | result |
| --- | --- |
| begin at 0, unless the topic was restored, promoted or copied before | The plan. The controller would have to remember all three for ever. It also takes an offset from the Kafka cluster that the user is leaving |
| **always begin at the microseconds from 1970 to the copy's making** | Nothing more is stored. It holds while a partition averages under a million messages a second, and stays under 2⁵³, which JavaScript needs, until 2255 |

The plan also listed 0 as the earliest offset, since in the trial Sarama's groups checked a stale commit against the listed range, and skipped. That needs a commit that outlives its copy, and here a group is deleted with its copy.
A false 0 would mislead whatever subtracts the earliest offset from the latest, or steps up from it. So the true one is listed, and a fetch at 0 is taken as well.

A restore of the whole cluster keeps the copy, and takes its partitions back. So a copy records its cluster's ID, which a restore changes, and is then refused.

## Reading

| way | result |
| --- | --- |
| `ReadLane` for each partition | It passes trimmed offsets in silence, cannot wait, and a principal has 200 such calls a second |
| a wait that returns the messages | The port must set 2 MiB aside for each idle consumer and log, and cannot tell a log that waits from one that reads its disk |
| **read each log; if none has anything, wait on all for a word, and read again** | An idle consumer holds no page. It costs three calls where one would do, but only when there is little to read |

A reader's next call ends its wait at a log. Otherwise a busy log beside an idle one would leave a hundred waits at the idle one.
A leader proves its lead before it lists an end, refuses an offset past it, or gives a group's offsets. A page needs no proof, since saved messages never change.

## Commits

A commit replaces the group's slices in a partition with one that has no worker. Retention, lag, limits, seeks and quotas then need nothing new.

- **A late commit.** A frozen node could deliver one after its consumer had committed again through another. So a commit names the cursor's grant, which it learns in a first call and which every change replaces. Lanes' tickets would do too, but they order all commands on a topic, and each is audited.
- **No offset.** Kafka's consumers apply `auto.offset.reset` where a group has not committed. A Braid group has a place in every lane. So one that a commit makes is *unplaced* until it moves, and one that an operator makes or seeks is not. If it were, `latest` would undo the seek.
- **An overtaken group** has no cursors. To say "no offset" would send its consumers past the gap, so that is an error.
- **Workers.** A commit cannot wait out a lease, so it is refused while a slice has a worker.

**Wrong guesses.** That the grant was enough: a commit can also be late [on its way to the port](bugs/late-kafka-commit-wins.md). And that a start at the time 1 would reach the logs as it was. The controller turns every time of day into one of the logs', and made it 0.

## Other clients

CI runs Java's 4.4.0 and librdkafka 2.0.2. Once, by hand, Flink 2.2 with checkpoints and the ledger on librdkafka 2.14.1 each read 6,000 messages in order, while one node was frozen and another killed. Flink's commits showed as lag.
[Later runs](kafka-groups.md#clients) added Sarama, Spring, Connect, and a Flink job that is restored from a checkpoint.

## The cost

`READERS=1 testing/kafka-tests/cost 256:2000` sends 2,000 messages a second to three nodes. It reads them in turn with a worker, with Java's consumer from a copy in 64 partitions, and with the same consumer from one Kafka broker behind [the bridge](../docs/bridge.md). The copy has [costs of its own](../docs/partitions.md#what-it-costs).
**All of it ran on three cores of a shared machine,** which it nearly filled, so these three runs of 5 s are rough. At so low a rate, most of the CPU is a fixed cost. The readers' own is left out.

| reader | median from send to read, ms | p99, ms | the nodes' CPU for a message, µs | the copier's, the bridge's and Kafka's together, µs |
| --- | --- | --- | --- | --- |
| a worker | 4.9; 4.7; 4.4 | 13; 12; 12 | 673; 691; 671 | 50; 78; 34, all idle |
| a consumer of the copy | 26; 29; 26 | 50; 53; 62 | 776; 823; 777 | 140; 138; 129 |
| a consumer behind the bridge | 9.5; 8.9; 9.1 | 26; 32; 40 | 585; 574; 563 | 491; 473; 398 |

That Kafka broker has no replicas and syncs nothing, while the copy is synced on three nodes.
