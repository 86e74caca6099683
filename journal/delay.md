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
Those settings did not hold on real processes. Reads from the page cache are so quick that a quarter of one still ran at the workers' pace, and filled the machine for a second.
The window now also limits messages a second, and starts slowly if another group is live. On one VM of 8 cores, with a sale of 25,000 a second and 1.2 million unread:

| | other keys' worst second, ms | drain, s | most CPU stolen in a second |
| --- | --- | --- | --- |
| a window of reads | 61, 88 | 2.2, 1.9 | 14%, 1% |
| **and a rate, from a slow start** | 22, 44, 25, **61**, 43, 31 | 2.3, 3.2, 2.3, 2.8, 3.2, 3.3 | 1%, 5%, 2%, 16%, 9%, 12% |

Delivery was rewritten between the two rows, so the gain may not be the rate's alone. `catch-up-in-sale` itself needs 32 cores, and has not been run with this.

A group that drains alone has no rate limit. With one, a scaled-down `slow-drain` took 2.9 s, in one run. On quiet hosts it now takes 1.3, 1.7 and 1.7 s (20, 40 and 35 ms), against 1.6 twice before (45, 50),
and 1.2 three times with no window at all (37, 34, 57). With 22 to 33% of the CPU stolen in some second it took 2.5 and 2.6 s (46, 59), against 1.7 before (34).

## Workers, principals and headroom
- **Workers report too.** A lease says how long the node held the status that it echoes, so a worker can time the round trip. A broker that is slow only towards its workers sheds within a second (`SlowLeaderTest`).
  At first one lease that met a stall could move a lane, on 1 seed of 16; a worker now reports the lesser of its last two.
- **One vote for each principal,** and the lower median. One of two principals can therefore hide the other's reports, but never what the leader measures.
- **Headroom, not load.** On 30 real brokers, one with half its CPU stolen shed everything, looked quietest, and was given two children of the next split. Its own moves then went to logs like itself,
  which declined in silence, for 2 s each time; a write waited 9.6 s. A log now advertises the capacity that it admits by, and declines at once. That run has not been repeated.
  **The first version made things worse.** Cold JVMs made 24 logs of 30 shed once, each estimate then took over ten minutes to recover, and a sale went to the other six.
  An estimate now recovers in 20 s if most logs have shed too; and placement goes by load again, leaving out only the outliers.
  It judges by the 64 logs with the most headroom, so in a larger cluster it will seldom apply.
  Recovering quickly from any first overload failed `ReliefTest`: the lanes went home, and filled the broker again.
