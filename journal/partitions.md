# Fixed partitions

Most teams' consumers speak only Kafka's protocol, which orders within a partition and lets a consumer seek without warning. So a sub-key must keep one partition for life, and a message one offset. A lane gives neither.
This page is about the topic that does. [Another](kafka-consumers.md) is about the port that serves it.

## Why a copy

A mock of three brokers served stock consumers: Java's, librdkafka, KafkaJS, Sarama, Flink and Connect. Most figures are of one run, on four shared cores.

| way | result |
| --- | --- |
| show lanes in slots, and open a child once its parent's offsets are committed | At a split the hot key waited up to 1.9 s in Java, 4.7 s in Flink and 47 s in Connect. Consumers that never commit never got it. One that sought back got 2,363 of 9,400 messages out of order, with no error |
| make up offsets as messages are delivered | Not built. A redelivery gets another offset, so a ledger that stores offsets posts twice |
| an index from partitions into lanes | Not built. Every fetch would read every lane |
| **a copy** | Every client got every message, in order. Each message is stored twice, and a sale that outruns a group delays every key |

## How a record lies in a partition

A lane takes only records whose positions are in its range, and a key's positions are adjacent. A hot key must be in every partition.

| way | result |
| --- | --- |
| wrap each record under a key that falls in its partition's range | This was the first plan, and was not built. Every reader would unwrap, in each language. Parking and `read --key` go by position, and a message of the largest size would not fit |
| **give each partition every position** | Records are stored as they are. Workers, slices, `read` and export work unchanged |

The metadata assumes that open lanes do not overlap. So a partition's root is the range that a starting lane of its index would have, and `LaneInfo.place` gives that to whatever orders lanes.
A worker no longer compares its calls across two starting lanes, or each message would have scanned every other partition's.

A standby's role is in its name. A copy's is a component of `TopicInfo`, because a released cluster may already have a topic of any name.

## Writing each message once

The first plan had a new command. The standby's was enough: a watermark for each source lane and range, a refusal of gaps, history stamps, and `Permit` for a first batch that wakes after its lane is forgotten. Three things differ:

- A log's partitions share its watermarks, so a batch costs one write for each log, and not for each partition. Each replica works out a record's partition as it applies the write, so no copier can misplace one.
- Every log has watermarks for every position. So the check that a child's parents are there is made of each log alone. Merged, as for a standby, one log would hide another's loss.
- A log takes no messages or watermarks from its other history, which would come in a new lane. It refuses the next write as a gap, and the operator makes the copy again.

The controller makes and deletes the copiers' group with the copy, under a name that nobody else can give. A copier that starts just after a delete would otherwise make the group again, and hold retention for ever.

`partitions.pml` finds a repeat, a gap or a reordering without each of five rules: the watermark, the refusal of gaps, the permit, waiting for every log, and a child's wait for its parent.

Copiers are processes of their own. Inside each node they would need no setting up, but would share its heap, and 300 nodes would each write to 300 logs.

## The cost

The gate for this design is `flash-sale` with the copy on and off in turn, three times each, on a quiet machine of 32 cores: the copy must keep up, and the other keys must stay under 50 ms, or within a fifth of their figure without it. `bench/partitions` runs it.

### The gate

**It has not been passed: of the last two runs with a copy, one was within a fifth, and one was not.** These are of 3b04e12c, in this order, with three copiers and 1.3 to 1.8% stolen. All were safe. There was no time for a second run without a copy.

| | seed 1, with the copy | seed 1, no copy | seed 2, with the copy |
| --- | ---: | ---: | ---: |
| other keys' p99 in the worst second, ms | 126 | 80 | 79 |
| their p99 over the whole run, in the worst class, ms | 54 | 40 | 42 |
| the hot key's p99, ms | 651 | 326 | 416 |
| a probe's worst sync, ms | 104 | 32 | 13 |
| brokers' CPU for a message, µs | 46 | 40 | 46 |
| the copiers' CPU for a message, with their start, µs | 14 | | 14 |
| the copy's worst lag in the sale, s | 0.17 | | 0.15 |

The 126 came after the sale had ended, in commits and in the queue behind them, which points to the disk. That run's worst second in the sale had 84.
The copy writes twice the bytes to the one disk that all six nodes share, so that may be its doing. The next test is three pairs, with a disk for each node.

**The first attempt.** At ca96e622, with three copiers, the host stole 7 to 35% of the CPU in every run. Even with no copy, none was under 50 ms. All were safe.

| | no copy | with the copy |
| --- | --- | --- |
| other keys' p99 in the worst second, ms | 586; 122; 218 | 218; 1,540; 1,196 |
| stolen CPU, mean % | 35; 27; 7 | 13; 16; 9 |
| a probe's worst sync, ms | 49; 18; 14 | 181; 115; 68 |
| brokers' CPU for a message, µs | 28; 31; 38 | 40; 38; 40 |
| the copy's worst lag in the sale, s | | 0.45; 3.5; 2.1 |

The copy was back at 0.1 s as each sale ended. By the gate's words it failed in two runs of three, and not only for the brokers' loops. Both went bad 20 s into the sale, when commits slowed to 50 ms. Three things were found:

| finding | how it was known | change, and what it gained by itself |
| --- | --- | --- |
| [Other keys queued behind the copy's writes](bugs/other-keys-wait-behind-a-copy.md) | Their time in the queue was 200 to 320 ms, which is 4 MiB at one entry in 50 ms | The writes are deferred, as a heavy lane's appends are. In simulation, with syncs of 50 ms, another key's send waited 100 ms, and not 293 |
| A copy with no group kept [the whole sale in the page cache](fresh-memory.md) | A lane with no group counted as unread, and every log has a partition | Such a partition counts as read. In a third of the sale, the nodes' files had at most 0.5 GB cached, and not 5.8 |
| Half the traces followed the copiers | The stage `worker` showed a second, as the copy's lag did, yet acknowledgements were as late as deliveries | Traces leave that group out |

**Wrong guesses.** That the copiers' group held native workers back, or that the node was slow to write to them. Both came from reading those traces as the ledger's. And that dropping the cache would show in the times: it did not.

[A third of the sale](trials/partitions-third-sale.yaml) ran twice on 11 cores of a shared machine, with one copier and under 1% stolen. In the second round a build shared three of those cores, and the two runs with a copy had syncs of over 100 ms. They show no gain from either change, and are too few to rule out a loss.

| | no copy | the copy at ca96e622 | with the cache dropped | and with writes deferred |
| --- | --- | --- | --- | --- |
| other keys' p99 in the worst second, ms | 38; 89 | 42; 208 | 113; not run | not run; 190 |
| brokers' CPU for a message, µs | 35; 35 | 41; 40 | 49 | 38 |
| clients' CPU, which neither change can move | 35; 35 | 33; 32 | 38 | 30 |
| the copy's worst lag in the sale, s | | 0.34; 0.44 | 0.69 | 0.72 |

### What a copier spent

A profile of three copiers and three nodes, in a sale of 40,000 a second on four cores, showed these:

| finding | change |
| --- | --- |
| Every write dialled a new connection, which was about a tenth of a copier's samples without TLS. So did every page of `braid read` | An answered call leaves its connection for the next, for a second (`IdleLinks`). One that failed does not, nor one in an older format |
| A copier copied each record out of its page twice | It reads them in place |
| Every replica hashed each record to look for repeats, and again to store it | It looks only if the watermark is past the write's start |

A new copier then copied a backlog of a million messages of 330 bytes, from 40 lanes into 64 partitions, on the same nodes, in turn. It took 9.4, 9.9 and 9.6 s of CPU, against 12.4, 11.6 and 11.7, with its start and its compiling.
The first two changes were not timed apart here, but [`read`](interfaces.md#read-with-large-messages) shows the first alone. The third was not timed: it is at most a fiftieth of the nodes' samples, and their CPU varied by half between runs. Nothing was timed with TLS, where a connection costs most.

**Not built.** Each slice makes two writes for each log in every batch, so a longer linger would save some, at the price of every reader's latency. A leader meters each record of a copy, for a twenty-fifth of the nodes' samples.
**What failed.** A live sale on four cores could not compare the two builds. The compilers took over a fifth of the machine, and nodes that are short of cores make larger entries, so the total was the same with any build.

### A small sale

These runs are of [a small sale](trials/partitions-small-sale.yaml), from 1,000 to 5,000 messages a second, with 64 partitions and one copier. Three nodes, the load and the copier all had **the same three cores**, which were too few with or without the copy.

| | no copy | with the copy |
| --- | --- | --- |
| other keys' p99 in the worst second, ms | 428; 187; 590 | 444; 412; 266 |
| lane-mates' median to delivery, ms | 10; 6.7; 10 | 21; 24; 16 |
| brokers' CPU seconds for a million messages | 457; 412; 468 | 443; 454; 465 |
| disk bytes for a byte of payload | 1.24; 1.25; 1.25 | 2.43; 2.43; 2.44 |
| the copy's worst lag once its copier had caught up, s | | 1.2; 0.76; 0.60 |
| the copier's CPU seconds, with its start | | 15; 15; 16 |

The copy kept up, and its lag was usually 0.1 to 0.3 s. The medians doubled, and these runs cannot say whether the brokers or the copier's share of the cores did that.
