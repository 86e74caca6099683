# The last runs on one machine

**The question.** How does the final code compare with the release, 5e4459dc, and with the first working version, d426f7d, on seeds that nobody tuned to?

## Method

The workloads are unchanged but for `bulk`'s higher rates, and the settings are the defaults. Each letter is a fresh VM of 32 cores, which brokers and clients share. The runs of one VM are listed in their order.
Each commit ran with its own runner. f3377538 added the last mechanism, and the commits after it are fixes, tests and documents. None of these runs has 68314ebd, which changed how TLS handshakes take turns.
If the host stole over 8% of the CPU in both of a VM's first two runs, we gave the VM up. That happened to A. Every run that began is below, and **every run of Braid was safe.**

## Every run

*Others* is other keys' p99 in their worst second, and *hot* is the hot key's delivery p99. Times are in ms.
CPU is seconds per million messages, for brokers and clients. *Stolen* is the share of the VM's CPU that the host withheld, from the run's start to its checker's end.

| VM | commit | workload | seed | others | hot | recovered, s | longest write | CPU | a broker's MB | splits | stolen |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | --- | ---: | ---: | ---: |
| A | d426f7d | `flash-sale` | 501 | 40,894 | 39,059 | 20 | 42,080 | 41.6, 63.5 | 880 | 21 | 17% |
| A | 5e4459dc | `flash-sale` | 501 | 639 | 5,276 | 20 | 5,623 | 38.0, 43.7 | 640 | 1 | 14% |
| B | 5e4459dc | `flash-sale` | 501 | 45.3 | 54 | 20 | 97 | 42.0, 45.7 | 558 | 1 | 1.2% |
| B | e3d27ded | `flash-sale` | 501 | 47.9 | 42 | 11 | 86 | 36.4, 43.9 | 559 | 1 | 0.5% |
| B | d426f7d | `flash-sale` | 501 | 20,709 | 20,840 | 20 | 23,898 | 54.9, 74.5 | 904 | 45 | 0.1% |
| B | 5e4459dc | `flash-sale` | 502 | 44.5 | 49 | 18 | 75 | 41.7, 45.0 | 551 | 1 | 0.2% |
| B | e3d27ded | `flash-sale` | 502 | 33.0 | 36 | 0 | 55 | 36.3, 43.4 | 560 | 1 | 0.1% |
| B | d426f7d | `flash-sale` | 502 | 30,933 | 31,064 | 20 | 16,199 | 59.1, 67.9 | 854 | 12 | 0.5% |
| B | 5e4459dc | `flash-sale` | 503 | 42.0 | 49 | 3 | 75 | 42.4, 45.4 | 552 | 1 | 0.1% |
| B | e3d27ded | `flash-sale` | 503 | 28.0 | 36 | 0 | 61 | 35.7, 42.7 | 560 | 1 | 0.0% |
| B | d426f7d | `flash-sale` | 503 | 4,882 | 6,259 | 20 | 5,546 | 56.1, 61.2 | 853 | 14 | 0.2% |
| C | 5e4459dc | `bulk` | 501 | 15,270 | | | 10,978 | 9.2, 14.7 | 764 | 1 | 2.4% |
| C | a3c73678 | `bulk` | 501 | 21.9 | | | 35 | 5.9, 11.8 | 569 | 0 | 0.0% |
| C | 5e4459dc | `failover-at-peak` | 501 | 47.6 | 42 | 33 | 914 | 49.8, 44.0 | 632 | 1 | 0.1% |
| C | a3c73678 | `failover-at-peak` | 501 | 56.3 | 36 | 26 | 851 | 43.9, 44.0 | 561 | 5 | 0.7% |
| C | 5e4459dc | `bulk` | 502 | 418 | | | 614 | 8.3, 12.8 | 732 | 0 | 0.1% |
| C | a3c73678 | `bulk` | 502 | 22.7 | | | 42 | 6.0, 12.1 | 569 | 0 | 0.0% |
| C | 5e4459dc | `failover-at-peak` | 502 | 60.7 | 44 | 29 | 1,000 | 50.0, 44.4 | 632 | 1 | 0.1% |
| C | a3c73678 | `failover-at-peak` | 502 | 84.5 | 40 | 29 | 825 | 37.7, 38.6 | 558 | 1 | 0.0% |
| C | 5e4459dc | `bulk` | 503 | 713 | | | 1,085 | 8.3, 12.6 | 696 | 0 | 0.0% |
| C | a3c73678 | `bulk` | 503 | 20.9 | | | 43 | 5.9, 11.9 | 563 | 0 | 0.3% |
| C | 5e4459dc | `failover-at-peak` | 503 | 66.6 | 47 | 36 | 1,039 | 51.6, 46.2 | 631 | 1 | 0.5% |
| C | a3c73678 | `failover-at-peak` | 503 | 52.5 | 35 | 0 | 879 | 42.1, 42.0 | 562 | 2 | 0.1% |
| C | a3c73678 | `bulk` at 750,000 | 501 | 770 | | | 935 | 5.1, 11.2 | 582 | 0 | 0.4% |
| C | a3c73678 | `bulk` at 1,000,000 | 501 | never | | | never | 3.2, 9.5 | 593 | 1 | 0.0% |
| D | 9e969975 | `flash-sale`, TLS | 501 | 379 | 1,688 | 20 | 4,950 | 38.7, 46.9 | 601 | 2 | 6.3% |
| D | Kafka | `bulk` at 1,000,000 | 501 | 57.9 | | | 76 | 8.0, 12.2 | 1,414 | | 2.3% |
| D | Kafka | `bulk` at 1,500,000 | 501 | 1,163 | | | 1,425 | 4.2, 8.9 | 1,416 | | 8.3% |
| D | 9e969975 | `real-ledger`, TLS | 501 | 6,980 | 14,352 | 20 | 18,699 | 39.0, 47.4 | 605 | 18 | 9.2% |
| D | 9e969975 | `stale-producers` | 501 | 471 | 457 | 18 | 2,227 | 67.8, 66.2 | 558 | 1 | 5.6% |
| D | 9e969975 | `slow-ledger` | 501 | 252 | 330 | 17 | 1,739 | 74.4, 110 | 563 | 24 | 0.2% |
| E | 9e969975 | `flash-sale`, TLS | 502 | 75.3 | 469 | 20 | 2,179 | 41.3, 48.6 | 602 | 1 | 0.8% |

Sends failed in 5e4459dc's first `bulk` (42,343 of 15 million), and at 1,000,000 a second (1,959,265 of 30 million).
D's host was crowded. Counting only the timed seconds, it stole 12%, 2.4%, 22%, 14% and 11% in the first five runs. Kafka's runs were safe too.

### 7f4288fd beside a5a6928b

They ran in turn on one fresh VM, on seeds 501, 502 and 503. Every run was safe. The host withheld CPU, most of all in the first pair, and the runs of one commit differ more than the commits do.

| workload | commit | others | recovered, s | longest write | brokers' CPU |
| --- | --- | --- | --- | --- | --- |
| `flash-sale` | 7f4288fd | 469; 49.9; 28 | 20; 17; 0 | 4,191; 81; 58 | 34; 35; 36 |
| | a5a6928b | 490; 222; 34 | 20; 16; 0 | 3,501; 1,519; 56 | 36; 34; 34 |
| `failover-at-peak` | 7f4288fd | 51; 72; 90 | 34; 36; 36 | 1,040; 4,811; 2,815 | 43; 41; 42 |
| | a5a6928b | 330; 74; 65 | 36; 29; 29 | 4,231; 957; 869 | 41; 41; 41 |

## Targets

| figure | target | measured | |
| --- | --- | --- | --- |
| `flash-sale`: other keys | under 50 ms, with a median of 30 | 48, 33, 28 | the first only |
| … the hot key recovers | in 1 s | 11, 0, 0 | two runs of three |
| … CPU in all | half of 5e4459dc's 88 | 80 | missed |
| … beside the best peer | half its worst second and CPU | 33 ms and 80, against salted Kafka's 154 and 130 with 200 producers, or 25 and 110 with 12 | only the worst second, against 200 |
| `failover-at-peak`: other keys | a median under 50 ms | 56, 85, 53 | missed |
| … the keys of a killed leader; of a frozen one | under 0.5 s; under 1.5 s | a worst second of 0.3; of 0.94 | met |
| … beside the best peer | half its worst second and CPU | 56 ms and 84, against 5,046 and 129 | the first only |
| `bulk`: the ceiling under 50 ms | 2 million a second | 500,000, and not 750,000 | missed |
| … beside the best peer | twice its ceiling | Kafka carried a million, at 58 ms | missed: Kafka wins |
| `slow-ledger` | under 50 ms; recovered in 5 s | 252; 17 | missed |
| `real-ledger`; `stale-producers` | under 50 ms | 6,980; 471 | missed on a crowded host, and not run on a calm one |
| `flash-sale` with TLS | under 50 ms; recovered in 1 s | 75, and 379 on a crowded host; 20 | missed |
| … what TLS adds to CPU | 8 | 10, comparing two VMs | missed |

There was no time for `split-storm`, `gray-failures`, `slow-drain`, `oversized-sale`, `steady`, the sale on 16 cores, Pulsar's `bulk`, or the archive and the mirror beside a sale.

## What the traces blame

*Network* ends when the leader reads a send, so it includes a busy loop.

| miss | when | the stage, ms | what else we saw |
| --- | --- | --- | --- |
| `flash-sale`, 501: the hot key's recovery | one second of 61 ms, at 18 s | network 17, producer 14 | The host stole 5% in the run's worst second |
| `failover-at-peak`, 501 | 33 s | network 39 | The host stole 8% in the run's worst second |
| … 502 | 20 s | commit 30, queue 19 | The probe's slowest sync took 23 ms |
| | 27 s, as the frozen node woke | network 57 to 97 | |
| | 36 s, as a follower was killed | producer 25 to 74, network 19 to 31 | Some slow sends had gone through a relay |
| … 503 | 46 s, after the follower's return | producer 29, relay 12 | |
| `bulk` at 750,000 | the last 2 s of 15. The others had 19 to 28 ms | queue 77 to 137, commit 17 to 32, then the producer | The probe's slowest sync took 37 ms, against 5 at 500,000 |
| `bulk` at 1,000,000 | from 4 s. The first four had 25 to 45 ms | queue about 200, commit 30, then the producer | The probe's slowest sync took 53 ms |

Both runs of `bulk` went wrong after about 20 million messages, counting the warm-up. So the disk that all three replicas share may slow after so many bytes. We did not test that.

## Older figures

[The runs after pacing](quiet-runs.md), [the data path](data-path.md#every-run), [round two](runs-round-two.md) and [round one](runs-round-one.md) have those that the manual once gave, with Kafka's earlier runs.

In this earlier comparison, Braid's rows are of 99092d97 and 4325f85d. **Kafka's are single runs with the benchmark of 6f46935 or earlier, on other VMs of the same kind.** Kafka did not sync.
Delivery in a sale is that of the hot key's lane-mates.

| workload | target | producers | the number | delivery p50, p99 | brokers' CPU | generator lag p99 |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `steady` | Braid | 400 | 47 | 6.7, 10 | 76 | 0.6 |
| | `kafka` | 400 | 19 | 4.7, 13 | 426 | 0.9 |
| `flash-sale` | Braid | 2,000 | 35 | 9.5, 20 | 35 | 1.4 |
| | `kafka-salted` | 200 | 99 | 28, 52 | 54 | 1.1 |
| | … on another VM | 200 | 158 | 39, 104 | 54 | 2.2 |
| | `kafka` | 200 | 96,469 | 45,875, 95,945 | 61 | 0.8 |
| … with 6 to 8 s at the peak | `kafka-salted` | 200 | 113 | 37, 92 | 49 | 1.9 |
| | | 48 | **50** | 16, 41 | 56 | 2.1 |
| | | 12 | **23** | 7.6, 17 | 60 | 0.6 |

Kafka's 99 came at about the time of a stall of the disk; its next worst second was 70. It depends on batches made in its producers: given few enough, and salted, it keeps the promise ([how we tuned it](benchmark-runner.md#a-cheaper-generator-and-a-fairer-kafka)).
The last three rows are from before its batches were cut to 8 KB. On a crowded host, the whole sale gave it 180 to 244 ms.
We did not run `kafka-salted-fsync` through the sale.
