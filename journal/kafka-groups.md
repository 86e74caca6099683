# Kafka's groups

**Problem.** [The consumers' port](kafka-consumers.md) refused `subscribe`, which Spring, Connect and most programs use. A group needs a coordinator, whose successor must know the members: in [the trial](trials/kafka-consumers/RESULTS.md), one that forgot them caused up to 5,226 repeats, against 4. And an old coordinator or member must never commit.

## Where the members are kept

Only the last was built. The others were judged by reasoning.

| way | result |
| --- | --- |
| a small topic, whose lanes' leaders coordinate | The plan. It needs a hidden topic, hourly rewrites and a replay. And it fences only the membership: a commit goes to another log, which would need the generation as well |
| the controller | Every node would hear of every rebalance, with up to 1,024 partitions for each topic |
| **each partition's cursor** | The log that applies a commit has the claim beside the offset. Quotas, rights, seeks and deletes need nothing new. But a rebalance writes to every log of the group's topics, and a member with no partition is not kept |

A coordinator writes a *claim*, with each partition's member, before it tells anybody of an assignment. A commit names the claim, and the log refuses any other. So a successor reads the offsets only after the last commit that its predecessor can make.

A coordinator may replace only its own claims, and those that it read as it took over. It writes once before it answers anybody. So it does not matter to safety which node thinks that it coordinates, and the name is simply hashed over the nodes that are up. There is no election and no lease.
At any doubt a coordinator forgets the group, and its members' next requests load it again. That one path serves a pause, a move, a seek, a delete and a failed write.

## Whose group

Kafka's names are the cluster's, and Braid's are a topic's. If a name alone made the group, a tenant with the right to any group of its own topic could join another's, and rebalance it for ever. So a group is a principal and a name, and two of them may not read one topic. The price is that members cannot have a principal each.

## A group that never commits

The claim needs a cursor, so the first member makes the Braid group. A ledger that keeps its offsets in its database would then hold the copy's retention for ever. So a holder says whether the group retains, which it does from its first commit. Until then its cursors follow the start of their partitions, and report no lag, which would raise an alert that nothing could end.

## Smaller choices

- What can be refused is refused at the join. librdkafka answers a failed SyncGroup by joining again.
- With KIP-848, a commit in an older epoch counts if the member has held those partitions ever since. Otherwise a commit that crossed a heartbeat would fail in the application.
- A subscription is not stored, since it would be in every partition. A classic member sends it at the next rebalance. One of KIP-848 is given a passing error, after which it says everything again.

## Clients

`testing/kafka-tests/show` runs each through the faults of `GroupsUnderFaultsIT`.
Every one got each sub-key whole and in order, at the same offsets, and both ledgers booked each payment once. Three nodes, the copiers and the clients shared three cores, at up to 2,000 messages a second.
The classic members had sessions of 6 s and, but for Sarama's 10 s, request timeouts of 3 s. The times are until a group had caught up. Each figure is one run's.

| client | a frozen member, s | a frozen coordinator, s | a killed coordinator and member, s | repeats |
| --- | --- | --- | --- | --- |
| CI's three together: Java 4.4.0, librdkafka 2.0.2 and its ledger | 6.6; 6.9 | 13; 13 | 8.6; 8.5 | 58; 0 |
| Java, cooperative | 6.5 | 7.1 | 8.8 | 207 |
| Java, KIP-848 | 46 | 5.4 | 79, in which the machine stalled and sessions began again | 0 |
| librdkafka 2.14, KIP-848 | 46 | 3.7 | 48 | 77 |
| Sarama 1.22.1 | 7.1; 7.3 | 21; 22 | 8.3; 10 | 1,758; 21,431 |
| Spring 3.3.10 | 6.9; 7.3 | 4.3; 7.7 | 8.7; 9.4 | 0; 9 |
| Connect 4.4.0, standalone | 6.6; 6.7 | 3.1; 3.2 | 8.1; 9.0 | 20,483; 4,684 |
| Flink 2.2, restored from a checkpoint | | 4.2; 3.1 | 3.9; 7.6 | 780; 209 |

The six were run twice more, on four cores that builds sometimes shared: at 437435f5, and at b368b0a3, whose copiers keep their connections. No run had a fault, and the ledger booked each payment once.

| repeats | Java | librdkafka | Sarama | Spring | Connect | Flink |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 437435f5 | 0 | 1 | 1,166 | 93 | 707 | 367 |
| b368b0a3 | 500 | 0 | 39,987 | 34 | 6,658 | 2,025 |

Sarama's repeats look like those of members that were expelled, and read on from their own places. Connect's were not traced. It commits asynchronously, so it loses its first commit at each new coordinator to [the check for late commits](bugs/late-kafka-commit-wins.md).
.NET, newer Go clients and distributed Connect have not been run.

## Wrong guesses

- That a run which passes has working commits. Sarama's were all refused, and only its count of repeats showed it.
- That a KIP-848 client answers each revocation. A model of one says nothing of a partition that it gave up under the last coordinator, and was expelled for that. The coordinator now remembers what a member last said.
- That only members commit to a group that members made. A tester (a model) committed to one partition as no member, and lost 44 of 100 messages in the others to retention. Such a commit now first makes every partition retain (`FirstCommits`).
