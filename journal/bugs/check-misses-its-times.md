# check-misses-its-times

- Status: open
- Class: Delays
- Found by: [the check](../check-since-a5a6928b.md), on b2720791
- Summary: On a busy machine, many of the check's timetables missed 50 ms, and writes waited up to 16.6 s after every node had restarted. Most that were played again held. A hot key has waited 6 s with no fault. After faults in turn, librdkafka can wait 10 s

## How it showed

Many of the check's timetables that held on a5a6928b missed 50 ms, even `calm`. Writes waited 16.6 s in `stragglers`, 8.8 s in `mixups` and 5.9 s in `members`.

Each was played once. In `kafka`, a write still waited 8.5 s.

[Before 0.3.0](../check-before-0.3.0.md#what-broke), a storm's own sends waited about 6 s in `named` and `calm`, in three runs of five. In three runs on 0.2.0 they did not. That is undecided.

## Cause

A model then played timetables on a5a6928b and 212b07b6 in turn, on six cores. The machine's other 26 had other work, and its load average was 26 to 63. CPU is the sum of the nodes' seconds, sampled every 2 s.

| timetable | a5a6928b | its CPU | 212b07b6 | its CPU |
| --- | --- | ---: | --- | ---: |
| `calm` | held | 200 | held | 191 |
| `stragglers` | **B14 broken 996 times,** 7.1 s. A mock broker and its clients shared the cores | 351 | held, 4.8 s | 407 |
| `mixups` | held, 4.1 s | 218 | **B14 broken 2,379 times,** 7.2 s | 234 |
| … again; on 212b07b6, with pacing logged | held, 3.2 s | 210 | **B14 broken 67 times,** 6.7 s | 237 |
| … and again | | | held, 3.0 s | 239 |
| `members` | | | held, 2.1 s | 291 |
| `connections` | | | held, 4.1 s | 266 |
| `seals` | | | **B17 broken twice,** at 87 and 153 ms | 370 |

- **Most misses did not repeat,** and with no fault the fixes cost no CPU. So the machine is the likelier cause of those. The two in `seals` were not traced.
- **Timetables with restarts took 7 to 16% more CPU,** and ran 8 to 11% longer. That was not traced. So few runs do not show whether the fixes made `mixups` worse.
- **The long waits follow a start of every node.** In `stragglers`, on both commits, about 20,000 sends then drain through cold JVMs on full cores: [slow-after-an-outage](slow-after-an-outage.md). The 16.6 s did not repeat.
- **In `mixups`, pacing also starved the backlog** while the cores had room. That is as old as a5a6928b, and [fixed](paced-to-a-cold-trickle.md) for a few producers.
- **In `kafka`, the fix of [librdkafka's backoff](dead-nodes-backoff-delays-librdkafka.md) is not whole.** A leader ID can still be in backoff when the client moves to it. [Three cures were tried on a mock](../kafka-leader-ids.md#what-is-left), and none was kept.

## Test

[Its script](../../testing/repro/suspects/check-misses-its-times) plays `stragglers`, which misses only in some runs.
