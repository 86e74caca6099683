# An idle node, and its start

**Problem.** A node with nothing to do took 2.5 to 4.6% of a core, and a cluster took 2.35 s to start. The aims are 2% and 2 s, with no failure noticed later or more readily.

## Idleness
**How we knew.** A profile was flat. But the loop woke about 115 times a second, each time for 300 to 500 µs: its caches are cold, and code that runs so seldom is
not optimised for minutes. Each log's heartbeat had its own jittered timer, and so its own packets and its own answers.

Clusters of three, side by side on one crowded VM, a minute after their start; the loop's thread on the nodes that do not lead the controller:

| design | wake-ups a second | % of a core | |
| --- | ---: | ---: | --- |
| before | 113 | 4.7 | |
| a node's logs beat in step, and share a packet | 56 | 3.4 | |
| **and an idle log ticks only as it beats** (`Ticks`) | 40 | 2.6 | kept |
| and all nodes beat in step, by the wall clock | 26 | 2.0 | 300 nodes would then all write to the controller, and to each worker, at one instant |
| and ticks are 300 ms apart | 27 | 1.9 | |
| heartbeats 200 ms apart, in a later run where what we kept took 3.3 | 18 | 1.6 | a leader that stalled for 500 ms could be deposed, where now it takes 600 |

Two were not built. Logs that sleep would cost almost nothing, but their dead leader would be found only by the next write. One pulse for each pair of nodes
would halve the packets of three nodes, and save none where each log has other followers.

Followers that checked their leader in step could also stand in step, and split the vote. So one that has missed a heartbeat takes a random phase (`RaftScheduler`).
Over 100 simulated losses of an idle leader, a write made at that moment waited 697 ms on average and 870 at most before; and 688 and 758 after. `IdleTest` holds 20 such runs to 1.5 s.

**What is left** is the heartbeats themselves: a quarter of the loop's time is in the kernel, and no method stands out. For the first minutes the compiler adds up to 1%.

**The controller** placed every log and counted every lane five times a second, and sent each node the 64 quietest logs four times. Now it does the first only
when the directory has changed or a node is lost, and the second when they have changed, or every 2 s (`Hints`). It must still answer each node's heartbeat.
In the simulator, before and after:

| brokers | 30 | 100 | 300 |
| --- | --- | --- | --- |
| forming, ms | 1,115; 680 | 1,212; 723 | 1,212; 743 |
| idle: the controller's CPU, ms a second | 15; 11 | 37; 21 | 122; 85 |
| idle: the controller sends, KB a second | 33; 7 | 222; 33 | 666; 96 |

## The start
It has two parts. **Waiting for timers** was most of a second even in the simulator, where computing is free: a founder's question was lost on a peer that was not yet
listening, and the controller waited for its next review. Now such a peer is asked again when it first speaks, and reviews come quickly until there are logs.

**Loading 3,500 classes**, and spinning lambdas, is the rest, and follows the machine's speed. Single runs, from a node's launch, in a calm spell and a crowded one:

| design | calm, s | crowded, s | |
| --- | ---: | ---: | --- |
| **as it is** | 2.0 | 3.2 | kept |
| `ClassLinker` runs beside the start, not after it | 1.7 | 4.0 | It needs spare cores, and two threads that initialise classes can deadlock |
| the JDK's ahead-of-time cache (`-XX:AOTCacheOutput`, then `-XX:AOTCache`) | 1.4 | 2.3 | The best, and the next thing to try. It takes a training run and 40 MB for each build and JDK; and it brings the compiler that run's profiles, which we have not tried in a sale |

A restarted node serves sooner than it says: it holds back "ready" for 1.5 s, so that clients have dialled it before a rolling restart moves on.

Warming up comes after a node is ready, and its log now gives the cost: 0.2 to 0.8 s to load and link, and 2.1 to 3.3 s to rehearse.
It no longer loads the code that issues certificates.

**Wrong guess.** That any peer that inquires can be asked back. A replica left from a log's first founding then testified to the second, which never formed. Seed 601 found it.
