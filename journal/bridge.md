# The bridge into Kafka: one message of a sub-key at a time, and no fencing

**Decision.** A bridge is an asynchronous worker whose call ends at Kafka's acknowledgement. Its group's name holds the ID of Kafka's topic, and a count of partitions.

**Problem.** Flink, Connect and kcat read partitions and offsets. Lanes come and go, so Braid has neither to give them.

## How to keep the order

| option | result |
| --- | --- |
| Serve Kafka's consumers from virtual partitions | Not built. It needs a second copy or a replicated index of offsets, and Kafka's group coordinator |
| A `Copier`, which sends whole pages | Not built. Kafka's producer carries on past a record that has failed, so a later message's first copy could come before an earlier one's |
| Pages in Kafka's transactions, with a transactional ID to fence a frozen bridge | Not built. Slices divide and move, so no ID has one owner. A commit in Kafka and one in Braid are still two steps, so repeats remain. Consumers read aborted records by default |
| **One call for each message** | Chosen. Whoever sends a message has seen Kafka acknowledge the one before it, or a commit that says so. A frozen bridge can therefore add only repeats |

The price is that one sub-key gets one message for each round trip. Repeats can come arbitrarily late, so a reader cannot forget IDs by age. That is why a record also has its log time.

## What the members must agree on

| mistake | with a group that the operator names | now |
| --- | --- | --- |
| Two bridges write to different clusters, or topics | Each gets a part of the messages, with no error | They are different groups, and each gets all |
| Partitions are added | Keys move, and an order is in two partitions | Later bridges take the count from the group's name |
| Kafka's topic is made again | It begins in the middle of each order | A bridge that is started afterwards begins a new group. One that was left running does not notice |

## Speed

[`BridgeCost`](trials/bridge/BridgeCost.java) drains a backlog through one bridge. One Braid node, one Kafka 4.4.0 broker with 8 partitions and the bridge shared three cores of a machine whose load was over 40.
Each cell is one run, and gives messages a second and the bridge's CPU for each. Neither side was replicated.

| backlog | `linger.ms=0`, chosen | Kafka's default of 5 |
| --- | --- | --- |
| a million of 100 bytes, in a cold JVM | 95,000; 15 µs | 131,000; 14 µs |
| the same again | 188,000; 8.5 µs | 182,000; 11 µs |
| 20,000 of 10 KB | 11,000; 86 µs | |
| 200 of 1 MB | 204; 5.6 ms | |
| one sub-key: 3,000 and 1,000 of 100 bytes | 1,815 | 151 |

## The test of a frozen bridge

A signal from outside seldom lands between a lease's last check and the write to Kafka. So `BridgeIT` gives the bridge a Kafka interceptor that stops its own process there.
Its successor copies three messages of that order across a split. The first then arrives again behind them, and the guide's reader drops it.

## Details that the manual leaves out

- The group is `bridge.TOPIC.ID.PARTITIONS`, after the name, the ID and the first count of partitions of Kafka's topic. It ends in `-by-key` with that option.
- A bridge has up to 8,192 sub-keys in flight. One that Kafka has not answered for 3 s leaves its slices to the others, until it is answered.
- One whose topic is deleted ends within about a second, unless it is frozen.
- In `--kafka-config` it refuses `transactional.id`, any `acks` but `all`, and a name that Kafka does not know, unless that may be a configured plug-in's.
