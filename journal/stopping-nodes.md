# A node that keeps stopping

**Decision.** A busy node samples how late its timers run (`LateTimers`), and tells its peers in its echoes. One that is often late, while they are not, gives way as a slow machine.

## The problem
In [`gray-failures`](quiet-runs.md), a leader that was stopped for 40 ms of every 100 went on leading, and its keys had a p99 of 51 to 55 ms.
No rule saw it. The median send meets no stop, so the log was not overloaded. And a node's stalls are taken off its echoes, so that they do not pass for a slow network.

## Options
| option | verdict |
| --- | --- |
| Judge a log by a higher quantile | Not built. It would change every rule that reads the delay, and shedding would seal lanes where a change of leader is enough |
| Use `Stalls`, which times the node's tick | Not built. Ticks are 50 ms apart, so they can miss every stop of a period of 100 ms |
| Count each late sample | Built. It took a full loop for a stopped one, and `SlowLeaderTest`'s leader no longer shed its lanes within a second |
| **Count each run of late samples** | Chosen |

## Measured
In `SickNodeTest`, such a node went on leading for all 8 s. Now it has given way within 4 s, and the p99 is under 20 ms from then. If every node is stopped as often, none gives way.

`gray-failures` ran once on 32 cores, cut to 24 s and its first fault (seed 11, 2.4% stolen). The node gave way. Other keys' worst second was **29 ms**, the hot key's 41, and the longest write took 84.

## Costs and limits
- A node that has work runs 27 more timers a second.
- The follower then leads two logs, for at least 60 s.
- A node with twice the appends of every peer keeps its logs, since its load may be the cause.
