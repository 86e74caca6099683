# The runs of round one

These figures are from commit 6f46935 or earlier. [Round two](runs-round-two.md) and [the data path](data-path.md#what-it-achieved) followed, and [Performance](../docs/performance.md) has today's.

One merchant goes from 400 to 250,000 messages a second in 3 s. **The number** is the worst second's p99 among the other
keys, and the promise is under 50 ms. Over five seeds it was **21, 25, 64, 18 and 19 ms**, with every write synced. The 64 met a stall of the machine's one disk.
Salted Kafka, with no sync and a tenth of the producers, gave 99 ms on the same VM. Braid [before tuning](baseline.md) took seconds.

[Benchmarking](../bench/README.md) defines the figures, [runs.txt](round-one/runs.txt) has every run, and [the journal](runs.md) says what went wrong in each bad one.

![The flash sale, second by second](round-one/flash-sale.svg)

The sale starts at 5 s, and one seal makes 53 lanes of 40. That second's p99 is 13 to 15 ms, and carrying 280,000 a second for the next 20 s costs a little more.

## Every workload, against the baseline
The last code (04ae3f0) and [`baseline`](baseline.md), on a mostly calm host. Each pair of figures is the first run of seed 1, the last code's and then the baseline's.
All 37 runs were safe, and none failed a send. **Of the last code's 26, 11 missed promise 6**, and each of those only when [this VM's disk stalled](runs.md#a-disk-that-stalls-every-two-minutes), as it did every two minutes.

| workload | the number, ms | without the stall | longest wait for an ack, ms | broker CPU, s per million | the number in further runs |
| --- | ---: | ---: | ---: | ---: | --- |
| `steady` | 13; 110 | | 19; 143 | 112; 184 | |
| `flash-sale` | 21; 13,631 | | 50; 18,344 | 36; 51 | 25, **64**, 18, 19 |
| `cliff` | 30; 6,586 | | 223; 6,753 | 40; 64 | 26, 39, 49, **104** |
| `failover-at-peak` | **121**; 10,486 | 24 | 948; 10,649 | 41; 62 | 22, 26, 31, 21, 16 |
| `slow-drain` | **125**; 5,341 | 21 | 185; 7,091 | 35; 62 | 22, **111** |
| `stale-producers` | **111**; 2,408 | 32 | 150; 1,364 | 67; 98 | |
| `split-storm` | **110**; 1,499 | 18 | 132; 2,056 | 65; 102 | |
| `generator` | **139**; 24,379 | 22 | 420; 26,351 | 23; 29 | |
| `faults-at-splits` | **90**; 688 | 14 | 778; 936 | 460; 609 | |
| `faults-at-merges` | **109**; 105 | 15 | 792; 904 | 530; 690 | |
| `faults-at-drains` | **82**; 95 | 14 | 796; 920 | 394; 455 | |

Further runs are of seeds 2 to 5; but `failover-at-peak`'s are of 1 to 5, and `slow-drain`'s of 1 and 2, since we ran seed 1 again to catch the stall in their logs.
The baseline met the stall too, which probably explains its 110, 105 and 95; `steady`'s 13 did not meet it.
Two misses owe nothing to the disk: the hot key had one second of 54 ms in `stale-producers` and one of 86 in `split-storm`, which spoils `hot_recovered_s`.

**The host matters.** The same code gave 127 in the sale and 477 in `failover-at-peak` on a crowded host, and the three fault workloads missed [on 8-core VMs](failover.md#faults-at-splits-merges-and-drains).
On a machine that was losing over half of its CPU to its host, even `steady` fell 5 s behind. Every run that reached its check was safe.

## What we reached for
Seeds 1 to 5 of earlier code, on other VMs. Of those 34 runs, all were safe, none failed a send, and 19 met every bound in their files. Times are in ms unless marked.

| workload | figure | reach | median | worst | verdict |
| --- | --- | --- | ---: | ---: | --- |
| `flash-sale` | the number | under 50 in every seed | 36.6 | 47.1 | met |
| | | median at most 20 | | | **missed** |
| | | median at most half of `kafka-salted`'s 158 | | | met, against 200 producers |
| | hot key's worst-second delivery p99 | under 100 | 60 | 69 | met |
| | `hot_recovered_s` | at most 1 | 4 | 18 | **missed** in 3 of 5 |
| | disk bytes per payload byte | at most 1.3 | 1.23 | 1.23 | met |
| | peak RSS, MB | at most 1,000 | 534 | 543 | met |
| `steady` | the number | none: it is the control | 12.3 | 23.9 | |
| | broker CPU, s per million | a third of `kafka`'s 426 | 130 | 136 | met |
| | delivery p99 | under 10 | 9.5 | 9.8 | met, barely |
| `cliff` | the number | under 50 | 40.4 | 50.4 | **missed** in 2 of 5 |
| | `hot_recovered_s` | at most 2 | 1 | 7 | **missed** in one other seed |
| `stale-producers` | the number | under 50 | 125 | 330 | **missed** in all |
| | `hot_recovered_s` | at most 1 | 8 | 18 | **missed** in all |
| `slow-drain` | the number | under 50 | 31.5 | 311 | **missed** in 1 of 5 |
| | `backlog_drain_s` | at most 5 | 3.8 | 7.5 | **missed** in the same one |
| `failover-at-peak` | the number | under 50 | 40.4 | 68.6 | **missed** in 2 of 5 |
| | longest wait for an ack | at most 2,000 | 1,063 | 1,206 | met |
| `split-storm`, 4 seeds | the number | under 50 | 30.4 | 129 | **missed** in 1 of 4 |
| | `hot_recovered_s` | at most 2 | 0.5 | 43 | **missed** in the same one |
| | lanes at the peak; all ended with 40 | at most 100 | 53 | 95 | met |

![The harder workloads, second by second](round-one/hard-cases.svg)

The misses are mostly the one second of a sudden event: a cliff, a crowd that wakes, a node that fails. The hot key's own p99 was 41 to 50 ms throughout a sale, since its sends
could linger twice (it is now 34 to 39), and `hot_recovered_s` counts to the last second over 50. We did not trace `slow-drain`'s 311 ms or `split-storm`'s 129.

## Other figures
| figure | reach | reached | verdict |
| --- | --- | --- | --- |
| an idle node's RSS, MB | at most 200 | 187 to 189 | met |
| its share of a core, % | at most 2 | 4.1 to 5.4 after a minute, and 2.8 to 3.0 after eight | **missed** |
| from its launch until it serves, s | at most 2 | 3.1 to 4.2; in a calm minute, 1.9 to 2.1 | **missed** |
| `bench ceiling` of a shortened `steady`, a second | `kafka-salted`'s; 10 times `kafka-salted-fsync`'s | 100,908 against 35,676 and 3,153 | met |
| the number, in a sale with [TLS](security.md#what-tls-costs-a-message) | under 50 | 82, for a fifth more CPU | **missed** |
| in a sale with ZGC | under 50 | 43 | met |

The idle node was on a busy VM. The rest are single runs of older code. A ceiling was found with 8 s of `steady`, to within 20%; with fsync, all of Kafka's 120 replicas share one disk.
See also [the cost of a message](cost-of-a-message.md), and for many machines, [scale](scale-figures.md).

## Beside Kafka
Braid's rows are medians of five, and each has Kafka's from the same kind of VM below it. CPU is in seconds per million messages, and delivery in a sale is that of the hot key's lane-mates.

| workload | target | producers | the number | delivery p50, p99 | broker CPU | generator lag p99 |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `steady` | Braid | 400 | 12 | 6.2, 9.5 | 130 | 0.5 |
| | `kafka` | 400 | 19 | 4.7, 13 | 426 | 0.9 |
| `flash-sale` | Braid | 2,000 | 21 | 7.3, 15 | 33 | 0.6 |
| | `kafka-salted` | 200 | 99 | 28, 52 | 54 | 1.1 |
| earlier code | Braid | 2,000 | 37 | 9.8, 23 | 40 | 1.3 |
| | `kafka-salted` | 200 | 158 | 39, 104 | 54 | 2.2 |
| older | `kafka` | 200 | 96,469 | 45,875, 95,945 | 61 | 0.8 |
| older, 6 to 8 s at the peak | `kafka-salted` | 200 | 113 | 37, 92 | 49 | 1.9 |
| | | 48 | **50** | 16, 41 | 56 | 2.1 |
| | | 12 | **23** | 7.6, 17 | 60 | 0.6 |

Kafka's 99 came at about the time of the disk's stall; its next worst second was 70. It depends on batches made in its producers: given few enough, and salted, it keeps the promise ([how we tuned it](benchmark-runner.md#a-cheaper-generator-and-a-fairer-kafka)).
The last three rows are from before its batches were cut to 8 KB. On a crowded host, the whole sale gave it 180 to 244 ms.
We did not run `kafka-salted-fsync` through the sale.

**Where Kafka still wins.** Its median on an ordinary day is lower, 4.7 ms to 6.2; it does not wait for a disk.
Salted, it has nothing to detect or split, so a sale with no warning should be no worse for it than a ramp (we did not run that).
Salted, and with a dozen producers, it gave 23 ms in a shortened sale, when Braid gave 37; Braid has since drawn level. And it has years in production, connectors, and clients in every language.

**What salting gives up, and what it does not.** Keying by merchant and order keeps each order's events in order, which is all
that Braid promises too. It loses no safety and needs no new broker. It gives up locality: every merchant is spread over every
partition for ever, so a sale reaches every partition and every worker, no worker sees the whole of a quiet merchant, and the
partitions must be counted for the peak beforehand. Braid spreads only the key that is hot, while it is hot. Yet with just six
brokers its children reach them all, so no quiet key in these flash sales was out of the sale's way.

## The machine
A 32-vCPU AMD EPYC VM on which a cache miss costs 300 to 700 ns. **Generators, workers and all brokers share it, and one disk.**
It ran nothing else, but its host has other tenants. We call the host crowded if a run's vCPUs waited over 30 s for it in all.
[The journal](runs.md) says which commit each run was of.

## To repeat them
```sh
./braid bench run workloads/flash-sale.yaml --seed 2 --report r.json    # or any other file; charts go to r.html
./braid bench run workloads/flash-sale.yaml --target kafka-salted
./braid bench run workloads/steady.yaml --target kafka                  # and kafka-salted-fsync
BENCH_KAFKA="run:producers=12 producer:linger.ms=4" \
  ./braid bench run workloads/flash-sale.yaml --target kafka-salted     # with hold_s cut to 6 or 8; and 48 with 10
./braid bench ceiling workloads/steady.yaml --within 20                 # with duration_s cut to 8; and each target
BENCH_TLS=/tmp/keys ./braid bench run workloads/flash-sale.yaml
NODE_JAVA_OPTS='-XX:-UseG1GC -XX:+UseZGC' ./braid bench run workloads/flash-sale.yaml
bench/idle    # idle nodes, and their start
git clone . ../baseline && git -C ../baseline checkout d426f7d          # and its own ./braid, on these files

bench/digest r.json    # a run's lines for runs.txt
bench/plot             # the charts above
```
