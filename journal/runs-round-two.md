# The runs of round two

All 18 benchmark runs were safe, with no failed send and no redelivery. Through `gray-failures` no write waited over 1.3 s.
`remote-calls`, and `real-ledger` without TLS, passed on four seeds of five. `real-ledger` with TLS and the one `flash-sale` were not timely.
**`slow-ledger` failed both its runs, and in one a write waited 6.5 s with no fault**, which misses promise 5.

Each table is one fresh VM with 32 cores, in the order of the runs. No run was repeated on its commit or left out, and no older code ran beside them.
"The number" is `quiet_worst_second_p99_ms`, "over" is `quiet_seconds_over_50ms`, "wait" is `longest_ack_wait_ms` and "hot" is `hot_recovered_s`: see [Benchmarking](../bench/README.md#the-report).
CPU is in seconds for a million messages, for brokers / clients. Noise is the worst second's stolen CPU (%), scheduling delay (ms) and fsync (ms); then the seconds for which the VM's CPUs waited for the host's.

## At `9e1e5c9`

| workload | seed | missed | the number | over | wait | hot | peak lanes | CPU | packets | noise | host |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: | --- | ---: | --- | ---: |
| `gray-failures` | 1 | | 48.6 | 0 | 1,281 | 111 | 63 | 82 / 48 | 2.93 | 0.7, 14, 31 | 15 |
| `gray-failures`, `BENCH_CONNECTIONS=2` | 1 | the number | 50.7 | 3 | 1,198 | 21 | 58 | 86 / 48 | 3.27 | 1.7, 6, 12 | 7 |
| `slow-ledger` | 1 | the number, hot | 473 | 23 | 854 | 20 | 175 | 82 / 120 | 4.07 | 0.6, 5, 7 | 3 |
| `real-ledger` | 1 | the number, hot | 70.7 | 7 | 141 | 20 | 53 | 50 / 50 | 2.13 | 0.7, 12, 11 | 3 |
| `real-ledger` on `kafka-salted` | 1 | the number, hot | 220 | 26 | 288 | 20 | 40 | 52 / 85 | 1.71 | 0.6, 14, 72 | 4 |

Both `real-ledger` runs used TLS. Kafka had 200 producers in place of 2,000, and did not fsync; its generator kept up (lag p99 3.1 ms). Its VM's worst fsync was 72 ms, against 11 in Braid's run.

Then the sale on PostgreSQL, once: `./braid example Sale SEEDS 100000 8`, on three nodes.

| splitting | booked a second, of 100,000 | lanes | others' p99, ms | in their worst second | balances |
| --- | ---: | ---: | ---: | ---: | --- |
| on | 99,945 | 15 | 22.8 | 33.3 | exact |
| off | 99,945 | 8 | 20.9 | 37.4 | exact |

**This shows no gain from splitting.** One lane carried that rate. We tried no higher one, so the most that PostgreSQL sustains is not known.

## At `acc6759`

| workload | seed | missed | the number | over | wait | hot | peak lanes | CPU | packets | noise | host |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: | --- | ---: | --- | ---: |
| `gray-failures`, `BENCH_CONNECTIONS=2` | 1 | the number | 58.6 | 7 | 1,151 | 20 | 58 | 89 / 47 | 3.32 | 1.1, 22, 15 | 21 |
| `slow-ledger` | 1 | **wait**, the number, hot, lanes | 7,111 | 27 | **6,532** | 20 | 326 | 87 / 128 | 4.23 | 15.4, 8, 9 | 50 |
| `flash-sale` | 1 | the number, hot | 102 | 14 | 282 | 20 | 53 | 44 / 48 | 2.13 | 6.6, 8, 12 | 22 |
| `remote-calls` | 1 | hot | 34.0 | 0 | 78 | 9 | 53 | 70 / 120 | 2.57 | 3.8, 9, 8 | 13 |
| `real-ledger`, no TLS | 1 | hot | 32.6 | 0 | 91 | 13 | 58 | 38 / 39 | 2.18 | 0.2, 5, 16 | 1 |
| `remote-calls` | 2 | | 25.3 | 0 | 90 | 1 | 65 | 60 / 108 | 2.53 | 1.5, 7, 6 | 5 |
| `real-ledger`, no TLS | 2 | | 29.7 | 0 | 62 | 0 | 52 | 40 / 41 | 2.18 | 1.6, 5, 7 | 3 |
| `remote-calls` | 3 | | 22.7 | 0 | 61 | 0 | 53 | 64 / 112 | 2.57 | 4.7, 6, 8 | 12 |
| `real-ledger`, no TLS | 3 | | 28.5 | 0 | 127 | 0 | 52 | 39 / 40 | 2.19 | 0.2, 4, 8 | 1 |
| `remote-calls` | 4 | | 20.6 | 0 | 47 | 0 | 53 | 59 / 107 | 2.59 | 0.4, 7, 7 | 2 |
| `real-ledger`, no TLS | 4 | | 30.1 | 0 | 64 | 0 | 52 | 41 / 42 | 2.17 | 1.0, 6, 8 | 4 |
| `remote-calls` | 5 | | 20.4 | 0 | 51 | 0 | 53 | 60 / 108 | 2.59 | 0.5, 6, 7 | 2 |
| `real-ledger`, no TLS | 5 | | 32.8 | 0 | 66 | 0 | 58 | 40 / 41 | 2.18 | 0.6, 6, 9 | 2 |

## What went badly
We traced none of these.

- **`slow-ledger`** fails on a quiet host, where acknowledgements are late too (360 ms for lane-mates). With 4% of the CPU stolen on average it made 72 seals, against 34, and the hot key's deliveries reached 14 s.
  The commit and the noise both differ between the two runs, so either may be the cause. Only seed 1 ran.
- **`flash-sale`** lost 1.8% of its CPU on average. `real-ledger` without TLS has the same traffic, and gave 29 to 33 ms on a quieter host; but a regression is not ruled out.
- **The hot key runs close to its bound.** In the two runs that missed only `hot_recovered_s`, its worst second was 52 and 59 ms. The second of those had a quiet host.
- **`gray-failures` through relays** is just over promise 6's 50 ms, in `new_neighbours`. The direct run was not repeated at `acc6759`.
- `remote-calls`' seed 4 had no excused delivery, where the other seeds' waited 5.6 to 5.9 s behind the hung call. Its sub-key may have had no later message; the runner reported no problem with the fault.

## Short of CPU: a regression

`flash-sale` pinned to 18 cores of an otherwise idle machine, 6f46935 and acc6759 in turn. Two pairs are few, but both point one way. All four were safe.

| seed | commit | other keys' worst second, ms | longest write, ms | generator lag p99, ms | CPU, s per million |
| --- | --- | ---: | ---: | ---: | ---: |
| 1 | 6f46935 | 1,171 | 5,833 | 10 | 72.0 |
| 1 | acc6759 | **14,418** | **17,763** | 125 | 78.8 |
| 2 | 6f46935 | 565 | 2,538 | 5 | 70.8 |
| 2 | acc6759 | **1,450** | **13,878** | 47 | 73.6 |

Neither passes, and the new code is much worse. It is not traced. A message costs 4 to 9% more, which on a full machine may be enough. Other suspects are the producer's detours after a second
of silence, which add connections and resends just when a leader is late, and its new work for each send. So the collapse that [the batching relay](batching.md) was blamed for may not have been the relay's.

## Five minutes of chaos, with the new faults

acc6759, seed 1: 31 faults, among them `bridge`, `cut-clients`, `slow-cpu`, `wrong-clock` and `slow-call`. It was safe and passed. One write waited 7.7 s, when a node was killed while a zone restarted with wrong clocks, and its log had no majority.

## Work that this round added to each message

From reading the diff of the producer and `Intake`; none of it is measured. These are the first places to look for the regression above.

- `Hedges.onTick` rewinds an outbox and resends it through a relay once its direct link has been silent for a second. A leader that is only short of CPU looks the same, so this may add load to a full node, against the rule on retries.
- `NodeRouter.linkFor` looks up a `Home` in a boxed `TreeMap`, and asks `isUnusable`, even for a producer that does not relay. It used to return the direct link at once. `onTick` repeats that for each outbox.
- `Outbox.add` runs a second CRC over the whole record, and again after each redirect. Only the chaining depends on the lane, so the fingerprint could be computed once for each `Send`.
- `ProducerCore.onSaved` looks the position up in the map (`isSplit`) for each acknowledgement.
- `Intake` checks the topic's quotas for each append, and updates the delay signal for each save.
