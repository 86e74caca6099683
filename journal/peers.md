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
