# Runs after the traces and pacing

**The question.** [Traces](traces.md), [the loop's helpers](several-loops.md) and [pacing](pacing.md) were tuned on shortened sales. Do whole workloads keep other keys under 50 ms, on seeds that nobody tuned to?

## Method

The workloads are unchanged, and the settings are the defaults. Each letter is a fresh VM of 32 cores, which brokers and clients share. Runs on one VM ran in turn.
46dbbf3c is the commit before pacing. 4325f85d and 99092d97 have pacing, and the same broker and client.
2ec320eb and 6f73738d no longer take slow commits for a full log. VM D ran the first of those before it was rebased.

Before the builds, and before each run but G's, 32 busy loops ran for 4 s. A VM whose host stole 8% of that was to be given up. Of eight, one was at once, and E after its first run. The test foretells little: D and E both passed it with under 1%. Every run that began is below, and **every run was safe.**

## Every run

*Others* is other keys' p99 in their worst second, and *over* counts the seconds at 50 ms or more. *Hot* is the hot key's delivery p99. Times are in ms.
CPU is seconds per million messages, for brokers and clients. *Paced* is the count of `intake.paced`. *Stolen* is the mean share of CPU that the host withheld.

| VM | commit | workload | seed | others | over | hot | recovered, s | longest write | CPU | paced | stolen |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- | ---: | ---: |
| A | 46dbbf3c | `flash-sale` | 301 | 33 | 0 | 37 | 0 | 57 | 36.5, 42.3 | | 0.1% |
| A | 4325f85d | `flash-sale` | 301 | 35 | 0 | 37 | 0 | 63 | 35.3, 41.8 | 0 | 0.1% |
| A | 4325f85d | `flash-sale`, TLS | 301 | **68** | 3 | 262 | **20** | 1,597 | 43.9, 49.9 | 1,095 | 0.1% |
| A | 4325f85d | `failover-at-peak` | 301 | **94** | 1 | 159 | 36 | 1,290 | 45.1, 44.4 | 420 | 0.1% |
| A | 4325f85d | `oversized-sale` | 301 | **2,023** | 14 | 6,160 | 6 | 8,265 | 22.1, 41.1 | 846 | 0.0% |
| B | 99092d97 | `real-ledger`, TLS | 301 | 43 | 0 | 270 | **20** | 1,265 | 42.9, 47.3 | 589 | 0.3% |
| B | 99092d97 | `slow-drain` | 301 | 49 | 0 | 30 | 0 | 227 | 33.8, 30.2 | 0 | 0.3% |
| B | 99092d97 | `stale-producers` | 301 | 48 | 0 | 138 | **11** | 740 | 62.2, 56.5 | 309 | 0.2% |
| B | 99092d97 | `slow-ledger` | 301 | **469** | 23 | 803 | **20** | 2,661 | 74.6, 121 | 1,101 | 0.2% |
| B | 99092d97 | `flash-sale`, 16 cores | 301 | **199** | 22 | 315 | **20** | 1,551 | 25.5, 32.2 | 1,352 | 0.0% |
| B | 99092d97 | `steady` | 301 | 47 | 0 | | | 55 | 76.3, 44.8 | 0 | 0.0% |
| C | 46dbbf3c | `flash-sale`, TLS | 301 | **418** | 22 | 307 | **20** | 1,112 | 43.0, 49.2 | | 4.5% |
| C | 46dbbf3c | `flash-sale`, 16 cores | 301 | **2,023** | 24 | 9,437 | **20** | 2,947 | 27.1, 34.6 | | 0.0% |
| D | 2ec320eb | `flash-sale`, TLS | 301 | **77** | 9 | 688 | **20** | 2,457 | 37.0, 44.7 | 1,390 | 9.8% |
| D | 2ec320eb | `flash-sale`, 16 cores | 301 | **745** | 21 | 999 | **20** | 4,721 | 25.4, 33.0 | 1,364 | 0.0% |
| E | 6f73738d | `split-storm` | 301 | **5,079** | 135 | 39,846 | **50** | **22,659** | 58.8, 71.8 | 2,195 | 48% |
| F | 6f73738d | `gray-failures` | 301 | **55** | 10 | 30 | 21 | 1,610 | 65.3, 49.3 | 13 | 0.2% |
| F | 6f73738d | `flash-sale`, TLS | 302 | 49 | 0 | 264 | **20** | 1,085 | 43.1, 48.7 | 891 | 0.9% |
| G | 6f73738d | `flash-sale` | 302 | **60** | 1 | 367 | **20** | 1,521 | 32.8, 40.8 | 1,331 | 10% |

## Targets

| figure | target | measured | |
| --- | --- | --- | --- |
| `flash-sale`: other keys | under 50 ms, and a median of 30 | 35, and 60 with 10% stolen | the first only, on a calm host |
| … the hot key recovers | in 1 s | at once, and 20 s with 10% stolen | met on a calm host |
| … CPU in all | 43 | 77 | missed |
| … on 16 cores | under 50 ms | 199, and 745 at 2ec320eb | missed |
| … with TLS | under 50 ms; recovered in 1 s | 68 and 49; 20 | missed |
| … what TLS adds to CPU | 8 | 17 | missed |
| `steady`: brokers' CPU; delivery p99 | 75 to 87; under 15 ms | 76; 10.4 | met |
| `slow-drain` | under 50 ms; drained in 5 s | 49; 4.3 | met, barely |
| `real-ledger` | under 50 ms; recovered in 1 s | 43; 20 | the first only |
| `stale-producers` | the same | 48; 11 | the first only |
| `slow-ledger` | under 50 ms; recovered in 5 s | 469; 20 | missed |
| `failover-at-peak` | under 50 ms; writes under 2 s | 94; 1.3 | the second only |
| `gray-failures` | under 50 ms; writes under 3 s | 55; 1.6 | the second only |
| `oversized-sale`: other keys | under 50 ms | 2,023 | missed |

The targets ask for three seeds, and most of these have one. `split-storm` has run only on a crowded host. The other workloads, the archive beside a sale, and pairs with 5e4459dc have not run.

## What the traces blame

A stage's time is the mean among the slowest sampled messages of that second. *Network* ends when the leader reads a send, so it includes a busy loop.

| miss | when | the stage, ms | what we infer |
| --- | --- | --- | --- |
| the hot key, with TLS, in `real-ledger` and in `stale-producers` | a jump to 320 to 560 ms, which fades over 4 to 6 s | producer, 160 to 620. The rest sum to about 20 | Pacing begins at a brief delay, in a sale that fits, and is slow to let go. In `stale-producers` it began as the sleepers woke |
| the plain sale, with 10% stolen | 17 s | network 25, commit 14 | The host. The hot key was paced for the whole peak |
| other keys, with TLS | 18 to 20 s | network, 29 to 37 | A loop falls behind on its sockets |
| `failover-at-peak` | 40 s, four after a follower was killed, and before its return | network, 61 to 106. Commits took 4 | A loop was busy or paused. It was not the catch-up |
| `oversized-sale`, at 62 to 151 ms | 5 to 15 s | not among the three seconds that a report explains | |
| `oversized-sale`, at 2 s | 16 to 18 s, as the backlog drained | gate, 770 to 1,240, after network, 210 to 240 | Other keys' lane was sealed, and its children waited for the parent. There were five splits |
| `gray-failures`, at 51 to 55 ms | 17 to 26 s: the rest of `slow-cpu`, once its 5 s of excuse had ended | network 22, queue 19, commit 10 | A node that is stopped for 40 ms of every 100 goes on leading. The other faults caused no miss |
| `slow-ledger` | the whole sale | network, 42 to 71; producer, up to 69, and 800 to 900 for a few | It needs 25 of the 32 cores |
| 16 cores | the whole sale | none: the worst second has no trace of other keys over 50 ms | Relief split some large merchants, which were then paced with the hot key. Traces count them as split keys, and the report as others. Lane-mates had 92 ms |
| 16 cores, at 2ec320eb | 19 and 26 s, between seconds of 40 to 270 ms | network, 110 to 370 | Without the rule for slow commits, a queue forms before the rate falls |
| 16 cores, before pacing | the whole sale | gate, 260 to 530, and network, 250 to 350 | |

Three runs came near. In `steady`, one sync of the shared disk took 34 ms, and every other second was at 10 to 12.
In `slow-drain` it was the second of the split. In `stale-producers` it was that of the waking: network 24, queue 14 and commit 15.
