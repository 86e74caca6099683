# Beside the peers

## The problem
Braid had been measured only beside Kafka, which never splits a partition. Pulsar 5's scalable topics do split, between keys.
To compare them fairly, Pulsar had to go through the same generator, faults, CPU count and checker.

## Choices
| question | chosen | the others, and why not |
| --- | --- | --- |
| What is a node? | One JVM with a broker, a bookie and, on three nodes, ZooKeeper | Three processes for each node need a second way to count CPU and to kill, and more compilers and collectors would count against Pulsar. A ZooKeeper that is never struck would spare it what Braid and Kafka suffer |
| Pulsar hashes keys its own way | A table of 65,536 short routing keys, one for each of its hashes | A second hash in the checker touches six classes, and gives a hot key other lane-mates |
| A client for each producer? | One for each process | Each client has its own threads and timer. Sharing favours Pulsar, and the report says so |
| Where is a message stored? | Read two private fields of its ID | `toByteArray` serializes a map for each message, on the clients' counted CPU |
| Watching the cluster | Ask for statistics only when segments or brokers change | One call makes a request to each segment's broker, and lists every producer |
| The build | A profile, `pulsar` | Its libraries are 244 MB, and took 68 s to fetch |

None of the tuning was measured by itself, since the machine's load average was over 100. It follows from Pulsar's defaults and sources.
The same goes for Kafka's larger batches and buffers for large producers. Their linger of 4 ms is that of [round one's runs](runs-round-one.md) with 12 producers.

## Splits hold up delivery
Pulsar gives a worker a child segment once a poll has found the parent drained. The first poll comes after 2 s, later ones back off, and no setting changes that
(`SubscriptionCoordinator.DEFAULT_DRAIN_INITIAL_DELAY`). In a small sale, four splits made lane-mates' worst second 4.4 s, against about 40 ms before the first.
So splits are on only where they can help: keyed by merchant, with a surge. `BENCH_PULSAR=broker:scalableTopicAutoScaleEnabled=false` gives the other side of that.

## Small runs
These show that each target can run each workload. **They say nothing of speed:** they shared four cores of a busy machine, and all but those marked * had small heaps and only the C1 compiler.
Each is one run, on seed 1.

| copy of | nodes, lanes, producers | messages a second | target | checker | worst second, ms | broker CPU s a million |
| --- | --- | --- | --- | --- | ---: | ---: |
| `flash-sale` | 3, 8, 20 | 1,000 and 14,000 | `pulsar` | 68 `changed_id` | 4,391 | 224 |
| | | | `pulsar-salted` | safe | 110 | 267 |
| | | | `kafka`, one producer | safe | 85 | 180 |
| | | | `kafka-salted-fsync` | safe | 457 | 215 |
| `failover-at-peak` | 5, 10, 10 | 500 and 2,000 | `pulsar` | 16 `changed_id` | 2,146 | 1,070 |
| | | | `pulsar-salted` | 4 `changed_id` | 2,310 | 1,235 |
| | | | `kafka` | safe | 5,702 | 853 |
| | | | `kafka-salted` | safe | 4,456 | 1,119 |
| | 9, 60, 200 | 600 and 1,000 | `pulsar-salted` | 702 `changed_id` | 4,882 | 1,718 |
| `bulk` | 3, 6, 12 | 12,000 | `braid` * | safe | 38 | 124 |
| | | | `pulsar` | safe | 38 | 215 |
| | | | `pulsar-salted` * | safe | 116 | 258 |
| | | | `kafka` | safe | 47 | 194 |
| | | | `kafka-salted`, one producer * | safe | 77 | 245 |

- **Pulsar's `changed_id` is its answer to a retry.** The histories of three of those four runs were kept. In all 774 cases the acknowledgement had ledger -1 and entry -1.
  Nothing was lost, stored twice or reordered. The checker was left as strict as it is, and `bench/compare` prints violations by kind.
- **A node that is starting stops if it loses ZooKeeper.** That happened once, in the five-node salted run, when a ZooKeeper node was paused while another was still starting. The runner restarted it, and reported a problem.
- **A wrong guess:** that Pulsar's jars log nothing without a configuration. One brings its own, which logs every request, and the first run had it. The module now has a `log4j2.properties`.

## At full rate
One run each, in turn, on a fresh VM of 32 cores, with the runner of 46dc4f5d and seed 401. Times are in ms, and CPU in seconds per million messages. *Stolen* is the host's share in its worst second.

| workload | target | producers | others' worst second | their usual second | hot p99 | longest write | CPU: brokers, clients | a broker's MB | stolen | checker |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- | ---: | ---: | --- |
| `flash-sale` | `kafka-salted` | 200 | 154 | 133 | 136 | 222 | 52, 78 | 1,470 | 1.8% | safe |
| | | 12 | 25 | 17 | 17 | 39 | 63, 47 | 1,412 | 1.1% | safe |
| | `pulsar-salted` | 200 | 11,862 | 4,686 | 9,044 | 12,187 | 95, 39 | 3,765 | 0.5% | safe |
| | | 12 | 444 | 116 | 243 | 561 | 84, 38 | 3,442 | 19% | safe |
| | `pulsar` | 200 | 65,536 | 46,924 | 138,412 | 3,650 | 86, 40 | 4,861 | 0.7% | 5,384 `changed_id` |
| `failover-at-peak` | `kafka-salted` | 200 | 5,407 | 162 | 4,391 | 5,535 | 59, 90 | 1,470 | 0.6% | safe |
| | | 12 | 5,046 | 24 | 4,358 | 5,034 | 79, 50 | 1,447 | 0.2% | safe |
| | `pulsar-salted` | 200 | 46,399 | 24,904 | 25,166 | 48,310 | 106, 38 | 3,864 | 4.3% | 22,146 `changed_id` |

- The generator lagged in every run of Pulsar, by 14 ms to 2.7 s at its p99. The cause was not traced, so the runner's use of Pulsar's client may share the blame.
- The histories of these runs were not kept, so their `changed_id`s were not examined.

## What is left
Other lingers, 48 producers, and for Pulsar `bookie:journalSyncData=false`, which is what `kafka-salted` promises.
