# Added nodes take their share

## The problem

After a cluster had grown to six nodes, two led no traffic, and two in one zone held 402 and 17 MiB. The controller evened out only counts.

- It moved starting lanes at random, so a new log could get idle ones.
- New logs are placed on the nodes with the fewest replicas, which are the new ones. Three added nodes thus had three empty replicas each, and nothing moved.

## Options

Only the chosen ones were built.

| option | verdict |
| --- | --- |
| Even out each topic's lanes | It does nothing for topics of one lane, or for uneven keys |
| Balance all logs by load, all the time | A load that wanders would move lanes for ever, as [shedding once did](churn.md) |
| **Counts say how many lanes move, and load says which** | Chosen. It makes no more moves than before. The controller names a rate, and the leader picks its nearest lane |
| **Top up an added log, until it has once had its share** | Chosen. A cluster that never grew is not touched |
| Wait for retention to even out the bytes | That takes a day by default, and never comes for a topic that keeps everything |
| Move one large replica | The rule on counts would move one back, perhaps the same |
| **Exchange two followers** | Chosen. No count and no leader changes, and each exchange lowers the sum of squares, so they end |

Lanes begin to move 7 s after the replicas, until the node leads three quarters of the mean traffic. If it stores under half of the mean, it then exchanges followers with fuller nodes.

## What it gains

In the simulator, from three nodes to six (`GrowthTest`). Twelve lanes had all the traffic, and sixty none. The two rules on load were not measured apart.

| figure | before | after |
| --- | --- | --- |
| the quietest log's traffic, as a part of the mean, on seeds 1 to 3 | 0, 0 and 0.41 | 0.82, 0.67 and 0.87 |
| lanes moved | 36 | 42, and none in the last 35 s |
| the least and the most that a node stores, of 61 MB in all | 0 and 20.4 MB | 5.8 and 14.6 MB |
| acknowledgements' p99 in the worst second | 3.9 to 4.5 ms | the same |

From 288 simulated nodes to 300, with 2,000 lanes and 3,300 messages a second over 60,000 uneven keys, 77 lanes moved in the first 30 s. The metadata did not change in the next 60 s.
The twelve added logs had 0.85 to 1.40 of the mean traffic. That was one run, which stored too little for any exchange of followers.

Three real nodes with 384 MiB each grew to six, in three zones, under a producer. A minute later each stored 116 to 268 MiB, and led 18 to 47 messages a second. No send failed. Latency was not measured.

## Shrinking

A log is never removed, and the limit on lanes was 8,000 for each. So twelve nodes that had been drained to three accepted 60,000 lanes, where their heaps hold 24,000.
The limit now counts the logs that the remaining nodes can hold, zone by zone ([no-memory-budget](bugs/no-memory-budget.md)).
