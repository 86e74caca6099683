# The figures before 0.3.0

This was the manual's page until 0.3.0. It mixed ten commits, and its headline was 60 commits old, so [the manual](../docs/performance.md) now gives only the latest run of each.

In `flash-sale`, one merchant goes from 400 to 250,000 messages a second in 3 s. **The number** is the worst second's p99 among the other
keys, and the promise is under 50 ms. With every write synced, **Braid kept that promise in two plain sales of three, and in one of three with failovers. It misses it in several harder sales.**
Every message of every run was checked, and every run of Braid was safe.

[Benchmarking](../bench/README.md) defines the figures. [Scale](scale-figures.md) has those of many machines, and [gRPC](../docs/grpc.md#cost) and [Kafka](../docs/kafka.md) those of the gateways.

## The figures

Workloads are unchanged, and settings are the defaults. Times are in ms, and CPU is in seconds per million messages. *Recovered* is `hot_recovered_s`.
Bold figures miss the promise, or what the file expects. [The journal](last-runs.md) has every run, and where the slow messages spent their time.

### Beside the last release

One run of each, in turn, on seed 901 and one 32-vCPU VM: `./braid bench run workloads/NAME.yaml --seed 901`. All four were safe, and no send failed.

| workload | commit | the number | hot key's delivery p99 | longest wait for an ack | brokers' CPU | clients' CPU | CPU withheld by the host |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `sale-beyond-the-ledger` | 06376d75 | **68** | 14,942 | 1,578 | 47 | 47 | 0.4% |
| | fb4bf858 | **10,617** | 17,695 | 2,351 | 52 | 52 | 0.8% |
| `flash-sale` | 06376d75 | 45 | 32 | 89 | 34 | 39 | 0.3% |
| | fb4bf858 | **63** | 291 | 1,753 | 37 | 44 | 3.9% |

In the first, the sale is twice what the ledger has to spare, and the ledger was 97% busy during the backlog. The host explains at least part of the difference in `flash-sale`.

### Beside earlier versions

The commits ran in turn on one VM, on seeds 501, 502 and 503. A single figure is the median of the three. a5a6928b and 5e4459dc are earlier releases.

| workload | commit | the number | hot key's delivery p99 | recovered, s | longest wait for an ack | brokers' CPU | clients' CPU |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `flash-sale` | de95793e | 30; **73**; 30 | 36 | 0; **20**; 0 | 58 | 37 | 44 |
| | a5a6928b | 46; **82**; 39 | 39 | **3**; 0; 0 | 79 | 35 | 42 |
| `failover-at-peak` | de95793e | **84; 50.2**; 46 | 36 | 36; 15; 29 | 948 | 44 | 43 |
| | a5a6928b | 43; **116; 91** | 58 | 15; 36; 36 | 918 | 45 | 45 |
| `bulk` | a3c73678 | 22; 23; 21 | | | 42 | 5.9 | 12 |
| | 5e4459dc | **15,270; 418; 713** | | | 1,085 | 8.3 | 13 |

### Other workloads

Each row is one run, with under 1% of the CPU withheld by the host unless it says otherwise. Rows of seed 301 are of [older commits](quiet-runs.md), before the last changes to pacing.

| workload | commit | seed | the number | hot key's delivery p99 | recovered, s | longest wait for an ack | brokers' CPU | clients' CPU |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `flash-sale` with TLS, and 1.5% withheld | 9e969975 | 502 | **75** | 469 | **20** | 2,179 | 41 | 49 |
| … with 12% withheld | 9e969975 | 501 | **379** | 1,688 | **20** | 4,950 | 39 | 47 |
| `flash-sale` on 16 cores | 2ec320eb | 301 | **745** | 999 | **20** | 4,721 | 25 | 33 |
| `steady` | 99092d97 | 301 | 47 | | | 55 | 76 | 45 |
| `real-ledger`, which has TLS | 99092d97 | 301 | 43 | 270 | **20** | 1,265 | 43 | 47 |
| … with 14% withheld | 9e969975 | 501 | **6,980** | 14,352 | **20** | **18,699** | 39 | 47 |
| `slow-drain` | 99092d97 | 301 | 49 | 30 | 0 | 227 | 34 | 30 |
| `stale-producers` | 99092d97 | 301 | 48 | 138 | **11** | 740 | 62 | 57 |
| … with 11% withheld | 9e969975 | 501 | **471** | 457 | **18** | 2,227 | 68 | 66 |
| `gray-failures` | 6f73738d | 301 | **55** | 30 | 21 | 1,610 | 65 | 49 |
| `slow-ledger` | 9e969975 | 501 | **252** | 330 | **17** | 1,739 | 74 | 110 |
| `oversized-sale` | 4325f85d | 301 | **2,023** | 6,160 | 6 | **8,265** | 22 | 41 |
| `split-storm`, with 48% withheld | 6f73738d | 301 | **5,079** | 39,846 | **50** | **22,659** | 59 | 72 |

The remaining workloads, an idle node, a node's start and ZGC have figures only from still older commits, in [round one](runs-round-one.md) and [round two](runs-round-two.md).
A sale of a million a second (`mega-sale`) is [safe, but late](bulk-limits.md).

### The ceiling of three nodes

`bulk` has 12 producers and messages of about 100 bytes. Each row is one run on seed 501, and Braid's are of a3c73678.

| target | messages a second | delivery p99 | the number | brokers' CPU | failed sends |
| --- | ---: | ---: | ---: | ---: | --- |
| Braid | 500,000 | 18 | 22 | 5.9 | none |
| | 750,000 | 455 | **770** | 5.1 | none |
| | 1,000,000 | | | | **2.0 million of 30** |
| `kafka`, on another VM, with 2% withheld | 1,000,000 | 47 | **58** | 8.0 | none |
| … with 22% withheld | 1,500,000 | 872 | **1,163** | 4.2 | none |

At 750,000, only the last two seconds of 15 were over 30 ms. At both higher rates the shared disk's syncs slowed to over 35 ms.

## Beside Kafka and Pulsar

Braid's rows are the medians above. **The peers' are [single runs](peers.md#at-full-rate) on another VM of the same kind,** with the runner of 46dc4f5d and seed 401.
Braid and Pulsar sync every write, and Kafka none. A *salted* peer is keyed by merchant and order.

| workload | target | producers | the number | hot key's delivery p99 | longest wait for an ack | brokers' CPU | clients' CPU | a broker's MB |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `flash-sale` | Braid | 2,000 | 30 | 36 | 58 | 37 | 44 | 562 |
| | `kafka-salted` | 200 | 154 | 136 | 222 | 52 | 78 | 1,470 |
| | | 12 | 25 | 17 | 39 | 63 | 47 | 1,412 |
| | `pulsar-salted` | 200 | 11,862 | 9,044 | 12,187 | 95 | 39 | 3,765 |
| | | 12 | 444 | 243 | 561 | 84 | 38 | 3,442 |
| | `pulsar` | 200 | 65,536 | 138,412 | 3,650 | 86 | 40 | 4,861 |
| `failover-at-peak` | Braid | 1,000 | 50 | 36 | 948 | 44 | 43 | 565 |
| | `kafka-salted` | 200 | 5,407 | 4,391 | 5,535 | 59 | 90 | 1,470 |
| | | 12 | 5,046 | 4,358 | 5,034 | 79 | 50 | 1,447 |
| | `pulsar-salted` | 200 | 46,399 | 25,166 | 48,310 | 106 | 38 | 3,864 |

Keyed by merchant alone, Kafka's number was 96 s, in [an older run](runs-round-one.md).
The generator lagged in every run of Pulsar, so our runner may share the blame for its figures. In its run with 12 producers, the host withheld up to 19% of the CPU.

**Where Kafka wins.** Salted, and with a dozen producers that batch, it is quicker than Braid in the sale, both for the hot key and for the others. In `bulk` it carries a million a second, which Braid cannot.
On an ordinary day (`steady`), [older runs](last-runs.md#older-figures) gave it a median of 4.7 ms to Braid's 6.7, since it does not wait for a disk. And it has years in production, connectors, and clients in every language.
**Where Pulsar wins.** Its clients take a little less CPU, with far fewer producers, which share their connections.

**What salting gives up, and what it does not.** Keying by merchant and order keeps each order's events in order, which is all
that Braid promises too. It loses no safety and needs no new broker. It gives up locality: every merchant is spread over every
partition for ever, so a sale reaches every partition and every worker, no worker sees the whole of a quiet merchant, and the
partitions must be counted for the peak beforehand. Braid spreads only the key that is hot, while it is hot. Yet with just six
brokers its children reach them all, so no quiet key in these flash sales was out of the sale's way.

## The machine

Runs are made on fresh 32-vCPU AMD EPYC VMs. **Generators, workers and all brokers share one VM, and one disk,** so [a stall of that disk](runs.md#a-disk-that-stalls-every-two-minutes) stops every replica at once.
The VM runs nothing else, but its host has other tenants. Beside the earlier versions, the host withheld under 1% of the CPU, except on seed 502 of the two sales (up to 1.5%), and in 5e4459dc's first `bulk` (2.4%).
A crowded host breaks the promise: [ten shortened sales](data-path.md#the-length-of-a-loaded-nodes-turn) on one gave 80 to 3,047 ms, and with 57% withheld [a whole sale collapsed](traces.md#not-measured).

## To repeat them

```sh
./braid bench run workloads/flash-sale.yaml --seed 501 --report r.json    # or any other file; charts go to r.html
bench/digest r.json                                                       # the run in a few lines
BENCH_TLS=/tmp/keys ./braid bench run workloads/flash-sale.yaml --seed 502
taskset -c 0-15 ./braid bench run workloads/flash-sale.yaml --seed 301
./braid bench run workloads/bulk.yaml --seed 501                          # and with its rate raised, or --target kafka

bench/compare workloads/flash-sale.yaml --seed 401 kafka-salted kafka-salted:12 pulsar-salted pulsar-salted:12 pulsar
```
