# Threads for logs

**The problem.** One thread ran a node and all its logs. [A prototype](trials/cores/RESULTS.md) with a thread for each replica carried twice as much, but locked every log for any other work, and added 4 ms and 16% of CPU.

**Decision.** A node with six cores or more gives its logs loops of their own, behind [the boundary](log-boundary.md). **A loop is not a thread:** the node's thread runs it while that has time to spare, and it takes a thread only while it has much to do.
That halves the work of a busy leader's thread. **The higher ceiling that should follow is barely shown,** since every run shared a crowded machine.

[Later runs on 32 cores](helpers-by-need.md) changed when they begin and end.

## The design

- **A `SideLoop` has its own tasks and timers,** and moves between threads with them. So no log is closed or copied, and the simulator's late loops cover every order that a move can cause.
- **At home a message to it is a call.** Its work is then charged to the principal whose turn it is, as before. What it has for the node is always queued.
- **Apart, messages cross in batches.** The queue's limit is a time. While its oldest batch has waited 5 ms, the node reads no client, so the rest waits in the kernel. After a second it reads no peer either.
  A stalled loop thus stops its node's heartbeats and its votes, as the one loop did, and no new kind of failure needs a rule.
- **`StandIns` replace clients.** A producer's is a copy, made at each request, so that nothing is kept for 20,000 connections. A worker's lasts, and counts the pages that are still in the queue: 4 MiB for one, and 8 for all.
- **Held appends and locates are one account,** where each loop had a share. One log's election may need all of it.
- **A node is as full as its fullest loop or front.** Its state's size counts the copies of the metadata, at a guessed 128 bytes a lane.
- **Under six cores, or with a small heap, there are no such loops.** Brokers of four cores, whose fronts wait for a core longer than they run, keep the path that they had.

## What two threads touch

`SharingTest` lists, and so guards, every field that can change in a message, in a constant or under another thread. In `net` they are the queues and the four volatile fields of `SideLoop`; in `server`, `FileDisk`, which already had threads.
No test can say that a list in a message is left alone. [A patch](trials/log-threads/what-is-handed-over.patch) hashes all that each message leads to, and again 700 ms later. In a part of 40 seeds, only the node's own list of answers had changed.

Reading found two faults that no seed had shown:

- A log throws if a peer's entry is damaged, and its session used to catch that. On another loop it would have stopped the node. The frame is now dropped (`LateLogsTest`).
- The simulator's stand-in gave no principal and no name. It now runs the real one.

With `-Dbraid.logs=restless`, all of `FaultsIT` passed, and some twenty other classes of real processes. `LogThreadsIT` runs so in CI.

## What it gains by itself

Three nodes and their clients shared eight cores of a machine that was full of other work. Its host stole up to 10% of the CPU, and once 45%. Data was in memory, under [the trial's rig](trials/cores).
Separate runs differed more than the designs did. So [a switch](trials/log-threads/switches.patch) moved the leader's log each second, in a random order, and these are the medians of the paired differences. All load went to one leader.

| | the nodes' own threads, µs a message | all their CPU | median delivery, ms | p99 |
| --- | --- | --- | --- | --- |
| 350,000 fat messages a second, at home | 2.58 | 4.13 | 12.5 | 27 |
| … apart, 12 pairs | −0.93 ±0.08 | +0.17 ±0.15 | +0.4 ±0.6 | +0.1 ±3.3 |
| … and with the node's naps kept short | −0.94 ±0.06 | +0.30 ±0.19 | +0.3 ±1.0 | +1.0 ±7.8 |
| 50,000 thin ones with TLS, at home | 18.1 | 49.8 | 21 | 49 |
| … apart, 16 pairs | −7.3 ±0.3 | +1.9 ±1.1 | +5 ±5 | +10 ±12 |
| … and with short naps | −6.6 ±0.5 | +2.4 ±1.4 | 0 ±6 | +11 ±11 |

Short naps gained nothing that could be told, and were left out.

**The ceiling of one leader,** for fat messages. Each cell has the thousands saved a second, and the typical second's p99 in ms. The host was busier in each later pair.

| offered | one thread | with the log's |
| --- | --- | --- |
| 450 | 450: 37; 457: 36; 412: 965 | 453: 25; 452: 42; **318: 4,100** |
| 600 | 602: 74; 596: 88 | 600: 50; 571: 88 |
| 700 | 585: 470; 630: 420 | 681: 115; **391: 1,900** |

So it gained about a seventh once, and **lost twice where cores were short.** We did not trace whether the second thread or the host was to blame.

## When a loop goes apart

| rule | result |
| --- | --- |
| Always, as in the prototype | Not built, for its 4 ms and 16% |
| Whenever the node's thread uses half a core, and the loop 0.1 | Built first. Half of `steady` took 130, 135 and 109 s of CPU a million, against 110, 117 and 105, and its median was 2 ms later. One run's worst second was 138 ms, against 35. We infer that its logs went apart |
| **The loop must take 0.3, or the node's thread 0.8** | Kept. No loop left in four runs, at a third and at half of `steady`. The latter took 172 and 157 s against 136 and 145, with 1 to 6% stolen, and each side missed its 50 ms once |

**The wrong guess** was that a node's load shows its traffic. Most of it is wake-ups until the node is nearly full: a leader's log takes 0.16 of a core at 10,000 messages a second, and 0.3 at 30,000.
At home the loops cost the nodes' threads nothing that the rig could tell. At 8,000 a second they took 121, 118 and 114 µs a message, against 119, 121 and 115 with no such loops.
**But all five pairs of half of `steady` took more CPU with them,** and those short runs count the compiler. So "no dearer" is not shown there, and needs an idle machine.

## What is left

- `dense-sale` and `bulk` at a million have not been run, nor has a failover been timed.
- One cold run of `bulk` on eight cores collapsed **with no such loops:** it saved about 20,000 a second at first, and 7.4 of 10 million sends failed. The brokers were nearly idle, and said that requests waited in their relays. [The cores were full](bugs/cold-start-on-few-cores.md).
- In a sale, [turning them off each second](short-of-cores.md) changed neither the tail nor the CPU.
- Nothing brings a loop back because the machine has no core for it.
- The node's thread still checks every record, encodes every reply, and works its peers' sockets. It has about half of a busy leader's work. For thin messages the fronts cost as much as all the loops together.
- While a log is behind, the clients of the node's other logs wait too. Principals then share the node's time, and not that log's.
- The rehearsal has no such loops, so their queues' code first runs under load.
