# Sudden events

**Problem.** A steady sale kept promise 6, but anything sudden at full load cost other keys 0.15 to 1 s: a cliff, a drain, a crowd that wakes.
We had blamed "cold code", and stopped there.

**How we knew more.** Three views of one shortened `cliff`, on one clock: latency by class in bins of 20 ms; every thread's CPU in the same bins;
and the JVM's own logs (`-Xlog:deoptimization=debug,jit+compilation=debug,gc`). There were six causes, and each had hidden the next.

| when | the cause | the remedy |
| --- | --- | --- |
| 0 to 25 ms | Noticing took two steps, and producers fed the lane for 25 ms more: 9,000 appends for one loop to read before any lane-mate's. | One step is believed if it has 1,000 messages and 250%. A lane is overdue after 12 ms. |
| 50 to 150 ms | All 2,000 producers were set free at once. They took 11 cores, and a lane-mate's refusal was one among them. | `Redirects` tells lane-mates at once, and the hot key's crowd at 30,000 waiting sends a second. |
| from 100 ms | The largest compiled methods were **thrown away**, in nodes and clients, at their first rare branch. | `Preload` and `ClassLinker`; strings joined without `invokedynamic`; four lambdas moved. |
| to 800 ms | Compiling took 7 to 9 cores, at about 20 ms a method. | Less inlining, and two threads for the optimising compiler. |
| 450 ms | The first eviction dropped the whole warm-up's page cache, on the thread that syncs, in 18 replicas at once. | It drops only the flood's pages, on another thread. |
| 500 ms | New classes crossed the metaspace threshold, and the marking cycle paused each node for 14 to 25 ms. | A higher threshold. |

**Trap limits were not enough.** We had told the compiler to keep untaken branches. But it still leaves a trap at a class that is not initialised, at a `new`
that has never run, and at a lambda that has never been linked. Loading classes cures the first, and resolving their constant pools the second;
that needs the JDK's internals, so only a node does it. Nothing cures the third, so **a hot method must have no lambda in a rare branch**.
Methods thrown away in a cliff's first second went from 38 log lines to none in the nodes, and from 20 to none in the generators. No test holds this; the log shows it.

## The numbers
Single runs of shortened workloads, made to choose a direction. *Waited* is how long the VM's CPUs waited for their host, which moves the number
more than most of the changes do. [Round one](runs-round-one.md) has five seeds of the whole workloads.

| `cliff` | the number, ms | waited, s |
| --- | ---: | ---: |
| before | 143, 233 | 8 in the second |
| paced redirects, no traps, ranged evictions, metaspace | 181 | 299 |
| that, at half the pace | 117 | 104 |
| that, with less inlining | 132 | 82 |
| that, with fewer compiler threads instead | 64 | 49 |
| both, and a commit pace of 4 ms | 469 | 129 |
| the same, and the generators compile likewise | 59 | 1 |
| and one step, and 12 ms (kept) | 102, 44 | 1, 1 |

Less inlining cost nothing that we could see: `steady` took 129 s of CPU a million with it and 136 without, and a node is 35 to 100 MB smaller.
The bench's own JVMs now have the same flags, for every target, and its generator a sort that is cheap to compile. An application's JVM will not.

| shortened `flash-sale` | the number | hot key | waited |
| --- | --- | --- | --- |
| redirects paced by producers, 10,000 a second | 55, 23 | **100, 99** | 0, 1 |
| **paced by their waiting sends; commits 4 ms apart** (kept) | 44, 79, 28 | 66, 101, 45 | 17, 44, 3 |
| commits 2 ms apart when 16 KB is queued | 65, 28 | 85, 47 | 41, 2 |
| that, and a linger of 12 ms | 33, 35 | 46, 48 | 7, 4 |
| that, and turns of 1 ms | 62, 59 | 78, 71 | 9, 26 |
| two logs a node | 35 | 57 | 4 |

In a ramp each producer has one send waiting and in a cliff four, so counting sends lets a ramp's crowd through three times as fast.

**The commit pace.** On `steady`, 3 ms cost 143 s a million and 4 ms cost 129, with a p99 of 9.3 ms. A log with under four items in an entry keeps a quicker pace,
down to 1 ms, so a caller that awaits each answer is not slowed. The change shifted every simulated run, and four tests then failed: each was mended in the system
or is in [the list of changed tests](test-changes.md).

**Other traffic.** Five workloads made up to be unlike the named ones each kept promise 6, once, on a quiet host: messages of 4 KB (15 ms); a third of the sale on one
order (17); a second sale beside the first, with three groups (42); slow workers on three brokers (12); and churning producers with a slow disk, a new broker and a dead worker (33).

## Old against new, in turn
A shortened `flash-sale` on one VM, three times each: 6e42bce, before this round, and its last code. All were safe.

| | the number, ms | waited, s | brokers' CPU, s a million | RSS, MB |
| --- | --- | --- | --- | --- |
| old | 28, 104, 25 | 2, 58, 0 | 40, 40, 39 | 609 to 647 |
| new | **199**, 21, **276** | **223**, 14, **223** | 37, 34, 35 | 534 to 552 |

So the new code takes a tenth less CPU, and **is not shown to be quicker in a ramp**. Its two bad runs met a very crowded host, as runs of old code have too;
but three pairs cannot rule out that it suffers more from one. The whole sale's median over five seeds also rose, from 31 ms to 37, on another VM.

## What is left
- **Catching up doubles the load.** However slowly a crowd is let go, the last producers bring the whole delay's backlog. One entry is in flight, and a message
  adds about 12 µs to its round, so entries of 3,000 take 35 ms while no thread is over half busy. We thought that proposing the next entry before applying the last would take a third off that.
  So we timed each part of the round, in a sale on a busy machine. Of 18.6 ms for 870 messages, building and proposing the entry took 1.6 and applying and sending it 2.6.
  The other 14 were the way to a follower's disk and back. It could save a seventh at most, and was not built.
- **`stale-producers`** still cost lane-mates 153 ms as 12,000 wake, and the hot key 375. One loop must refuse them all.
  We could tell sleeping producers of a split beforehand. We did not: it would not reach those that relay, and the workload would stop testing stale maps.

**Wrong guesses.** That lowering the compilers' priority would do: it changed nothing that we could see. That syncs were slow in the bad second: none took over 21 ms.
That loading a class was enough to compile its `new`.
