# The measured runs

The story behind [the runs of round one](runs-round-one.md). [runs.txt](round-one/runs.txt) has every run's figures.
A run is named by its VM and its turn there: H2 was the second on H. Each VM was fresh, and we did not touch its memory first.

| VM | commit | runs | crowded |
| --- | --- | --- | --- |
| H | `a5342f9` | `flash-sale`, `cliff`, `steady` and `stale-producers` in turn, for each seed; Kafka twice | H1 (45 s), H12 (117 s), H13 (39 s) |
| I | `2debcbf` | `slow-drain`, `failover-at-peak` and `split-storm` in turn; time ran out before `split-storm`'s fifth seed | none |
| J | `6d87adb` | `slow-drain`, `cliff`, `flash-sale` and `failover-at-peak` | J2 (41 s), J3 (117 s) |
| L | `04ae3f0`, `baseline` | every one-machine workload, and Kafka once: [below](#the-last-code). It was not fresh for each run | six of 38 (38 to 85 s), four of them long runs |
| A to G, K | older | the baseline (E1, E3, E5), older Braid, and Kafka's other runs | E1, E3 to E5, K1 to K3; not recorded for A to D |

Only L's commit is the last. Between H and J came changes to noticing a sale, reading backlogs, shedding lanes, hand-overs and idle timers; after J, one more to noticing.

## The runs that went badly
Of H and I. None was repeated or left out.

- **The hot key of a sale runs close to its bound.** Its p99 is 41 to 50 ms in most seconds, since its sends linger and commits are 4 ms apart. `hot_recovered_s` counts
  to the last second over 50, so one second at 51 spoils it (H14, H17). A crowded host gave many, up to 69 (H1, H13).
- **The sale is no better than it was.** With commits 2 ms apart its median was 31 ms, and four seeds recovered at once (E, F); a very crowded host gave 120 (E4).
  The slower pace bought `steady`'s CPU, which was 167.
- **`cliff` (H2, H18)** gave 50.4 and 50.2 ms in the cliff's own second. It used to give 233.
- **`stale-producers`** costs 81 to 307 ms in the second in which 12,000 producers wake, and the hot key 313 to 826. On a crowded host (H12) eight seconds were over 50.
- **`slow-drain` (I1)** had seconds of 98, 270 and 311 ms as it drained, on a quiet host. It was its VM's first run, so [fresh memory](fresh-memory.md) may be why. We did not trace it, but [mended two ways](backlogs.md#yielding-only-when-it-helps) in which a drain could starve.
- **`failover-at-peak`** gave 69 ms as a follower was killed (I11); and 53 as the controller was paused, and 58 in the last second (I13).
- **`split-storm` (I9)** split seven times where the other seeds split once, and had one second of 129 ms. We did not trace it.

## Later code
Seed 1 of four workloads, once each, on one fresh VM (J). All were safe, and failed no send. **All four missed promise 6**, and three were worse than their worst seed above.
Two met a crowded host. Old code did not run beside them, so a regression is not ruled out.

| workload | waited for the host, s | the number | when | also |
| --- | ---: | ---: | --- | --- |
| `slow-drain` | 14 | 70 | as its sale began, in a lane that may not split yet | drained in 3.9 s, with a worst second of 46 |
| `cliff` | 41 | 125 | the cliff's own second | the hot key recovered in 9 s |
| `flash-sale` | 117 | 56 | two seconds of the peak | lane-mates 47; the hot key 79, and it recovered in 20 s |
| `failover-at-peak` | 14 | 82 | the last second, when two restarted nodes were due their logs back; 40 before it | longest wait 1,097 |

The other workloads, and `baseline`, could be tried only on a machine that was losing over half of its CPU to its host. There even `steady` fell 5 s behind, and 48 s on `baseline`.
Every run that reached its check was safe. Starved like that, Braid also splits dozens of lanes to no purpose.

## The last code
[The table](runs-round-one.md#every-workload-against-the-baseline) is of one machine, between 06:09 and 08:28 on one day. Each pair ran in turn, but for
`slow-drain` and `stale-producers`, whose baselines ran nearly two hours later. The baseline ran with its own runner, on today's files.
On the fault workloads it is as brief as the last code, and its ordinary second is quicker: about 4 ms against 6, which is probably the price of commits 4 ms apart.

The same code had run once before, on a machine whose host took 79 to 557 s a run. These were safe; the rest of that series was lost with the machine.

| the number, ms | 04ae3f0 | `baseline` |
| --- | ---: | ---: |
| `flash-sale` | 127; and 424 with builds beside it | 32,506 |
| `cliff` | 99 | 7,963 |
| `failover-at-peak` | 477 | |

### A disk that stalls every two minutes
**The problem.** On a calm host, run after run had one second of about 110 ms, for every class of key, at no event of its workload.

**Wrong guess.** The first came 23 s after a node's restart, just when its warm-up might have ended, so we took it for a hand-back.

**How we knew.** We kept the logs, and sampled the disk's counters every 100 ms. In each such second the disk paused, and in all but one the nodes logged syncs of 40 to 90 ms together.
Across separate runs those moments fell at 06:25:33.5, 06:27:33.5, 06:29:33.6, 06:31:33.6: every 120.03 s by the wall clock, whenever the cluster had started.
A small program that only syncs a file of its own met the same beat, in 17 of its 18 slow moments. So it is the VM's, and we do not know what causes it.

All 11 misses fall on that beat. In nine the logs or the counters show it; the first two kept no logs. In `cliff`'s 104 it came in the cliff's own second, so that one may be both.

**What we did.** Nothing: when two of three disks stall, no write can be synced on two. We did not time the runs to avoid it, and they count as misses.
It may be behind some older single seconds that we never traced, such as [six nodes' syncs stalling together](failover.md#faults-at-splits-merges-and-drains); that is a guess.

## An idle node
Three nodes with one topic and no clients, on a VM that was running other work, and whose host often took a quarter of its time or more. There the old code, which had taken
2.5 to 4.6% of a core and 2.35 s on a calm VM, was about twice as slow. So trust the ratios. In one calm minute the new code took 189 MB and 3.7 to 4.6% of a core, a fifth of it still compiling, and served 1.9 to 2.1 s after its launch. [Another page](idleness.md) has the designs that were tried.

| figure | reach | before | now | verdict |
| --- | --- | --- | --- | --- |
| RSS, MB | at most 200 | 195 to 199 | 187 to 189 | met |
| wake-ups a second | | 138 to 152 | 63 to 68 | |
| % of a core, after a minute | at most 2 | 6.2, 6.3 and 8.9 | 4.1, 4.3 and 5.4 | **missed** |
| and after eight, with builds paused | | 4.1, 4.3 and 4.5 | 2.8, 2.9 and 3.0 | **missed** |
| from its launch until it serves, in founding a cluster, s | at most 2 | 3.5 to 4.4 | 3.1 to 4.2; once 2.0 | **missed** |
| until it says that it is ready, after a restart, s | | 3.1 to 4.0 | 2.3 to 3.6 | 1.5 s of that is a wait for clients |
| founding 30 nodes in the simulator, where computing is free, s | | 1.1 | 0.7 | |

What is left is Raft's ten heartbeats a second, and the JVM's loading of classes. The command `cluster up` is a JVM too, and took 1 to 2.5 s more.

## Not measured again
These are single runs of older code, on other VMs of the same kind.

| figure | reach | reached | verdict |
| --- | --- | --- | --- |
| `bench ceiling` of `steady` | `kafka-salted`'s; 10 times `kafka-salted-fsync`'s | 100,908 against 35,676 and 3,153 | met, on a shortened `steady` |

A ceiling is found with 8 s of `steady` and 400 producers, to within 20%. Braid's next step, 120,000, was timely but split 4 times where the file expects 2.
`kafka-salted` failed 42,426 on a crowded host, and 60,000 by 64 ms alone. With fsync, all of Kafka's 120 replicas share one disk.

A sale with [TLS](security.md#what-tls-costs-a-message) cost a fifth more CPU and gave 82 ms (F8), and one with ZGC gave 43 (G5). `generator`, at 400,000 a second,
then gave 96 ms (G2). See also [the cost of a message](cost-of-a-message.md), and for many machines, [scale](scale-figures.md).

In older runs, on a crowded host, `kafka-salted` gave 244, 239 and 180 ms in the sale (K1 to K3). Its median delivery p50 and p99 were 53 and 166 ms,
its CPU 45 s per million, and its generator's lag 6.7, 4.5 and 3.0 ms.
