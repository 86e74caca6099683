# Shedding on the delay that producers see

**Decision.** Each append reports its producer's last round trip to that log. A log sheds lanes when the median of those, or of its own commits,
has stayed above 20 ms for 400 ms (CoDel's test), and only to logs with under half of its delay.
Reports are kept by topic, and move only that topic's lanes.

## The problem
The [old rule](relief.md) wanted most commits to take over 100 ms for a second, at least 1,600 messages a second, and another log with under half the load.
So a broker could hold its keys at 50 to 100 ms for ever, and one that was merely slow shed nothing. On 30 brokers, one did that for 35 s.

## Results
The scorecard, as the median and the worst over the seeds.

| load | seeds | worst second, ms: before | after | seconds over 50 ms: before | after |
| --- | --- | --- | --- | --- | --- |
| `broker-short-of-cpu` | 6 | 814 / 841 | 341 / 385 | 3 / 3 | 2 / 2 |
| `broker-short-of-packets` | 6 | 45 / 49 | **48 / 57** | 0 / 0 | **0 / 1** |
| `one-broker-loses-cpu` | 12 | 37 / 81 | 33 / 86 | 0 / 9 | 0 / 1 |
| `one-broker-loses-packets` | 12 | 63 / 275 | 57 / 205 | 8 / 9 | 1 / 1 |

On ten new seeds, with the final rule, the four rows were 275 / 505, 43 / 51, 30 / 67 and 60 / 198 ms, and `every-broker-is-full` made no seal.
The stalls, `skew` and `random-limited` are unchanged. The second row is the price: that broker sat just under 50 ms, and a seal there costs a few more.
Shedding ends a bad spell within a second. It does not save the second in which it acts.

## Choices
- **In the append, not in a frame of its own.** A report must add no packet to a full link. A producer at full size meets a given log every 4 s, so only 6% of its appends have a fresh one; that is still 300 a second.
- **Less the producer's quickest round trip,** so that a distant or starved producer does not make every log look slow.
- **The median.** With the mean, one stall looks like a queue. CoDel's own minimum would let one producer hide any delay.
- **By topic, not by principal.** Rights are granted on topics, and whoever may write to one can already make its lanes split.
- **Takers are chosen by delay, and no longer by load.** An idle log has no delay to show, and may be on disks just as slow. It is used only if the load could be the cause.
- **Half the load goes,** unless the delay is over 100 ms. Then the backlog is in the producers, and the old rule for how much still holds.

## What failed
A lossy leader shed all its lanes, and its log, now idle, kept that leader (`SlowNetworkTest`). Leadership transfer needs no seal, so a node that suspects its own network now waits for that.

A log that took two lanes got their backlog too, and shed them again (`ReliefTest`, two seeds of three). It now waits 5 s, as a new leader does.

With every disk slow, one long fsync made a log look twice as slow as the rest (`SlowLeaderTest`). Takers are now compared with its least delay of the interval.

## Catching up during a sale
`catch-up-in-sale` did not show the 815 ms that had been reported, but it missed: 57 to 115 ms in each of the 6 s of the drain, to acknowledgement as much as to delivery.
The machine went from 15 busy cores to 29, and no fsync took over 12 ms. The read window went by commit time, which leaves out the queues in clients and I/O threads, and it never went below one read for each log.
It now also shrinks when producers report more delay than the leader measures, down to a quarter of a read.

Single runs, with the outage cut to 26 s, and a floor of an eighth:

| shrinks above | starts at | worst second, ms | drain, s | most CPU stolen in a second |
| --- | --- | --- | --- | --- |
| never | 1 | 172 | 3.7 | **23%**, so no fair control |
| 3 ms | 1 | 46 | 3.2 | 2% |
| 1 ms | a quarter | 37 | 4.4 | 1% |
| 3 ms | an eighth | 40 | 3.6 | 5% |

We kept 2 ms, above what producers reported before the reads, since a relay's hop would otherwise count. Starting below one failed three of `DrainPaceTest`'s bounds.
The reported delay alone, without subtracting the commit, throttled reads for good on disks that were merely slow.
**The kept settings have not been run on real processes**, at full length or on `slow-drain`, whose 5 s they may cost.

## Not built
- **Reports from workers.** The leader already knows each slice's backlog, and a slow worker is no reason to move a lane.
- **Deficit round robin in `Proposals`.** It would replace four byte limits. But it gives a heavy lane among 49 light ones 2% of the log, where `CrowdingTest` holds it to a quarter.
- **One window type.** The producer's restarts at one send and the relay's counts bytes; sharing their code would save about two constants.
