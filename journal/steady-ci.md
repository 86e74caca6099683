# Tests of real processes on a busy machine

Two full runs in a row failed, each in one test of real processes, and of the second only the module's name was kept: `kafka-tests`.

## Finding the test

| how its classes were run | failed |
| --- | --- |
| On three cores each, and then six at once on four cores, with 12,000 fuzzed requests | 0 of 84 |
| Seven at once on four cores, at `nice` 10, on a machine with a load of 90 | `SequencesIT` 9 of 16; the others 0 of 14 |
| `SequencesIT` so, six at once, after the first fix below | 3 of 24 |

The first guesses were the fuzzer's random seed, and the proxy that must see a batch overtake. Neither failed.

## Causes

- **A node's first Kafka client made a gateway thread build every schema of Kafka's library.** That is 250 ms of CPU, and took so long that the port hung up. The node now does it before it listens.
  Two of the three later failures are of the same kind: a first greeting took over 10 s, which is how long a stranger may stay. They needed a far busier machine than CI's.
- **A paused node could still answer.** `kill -STOP` returns when the signal is queued for one thread, and the others run until that one gets a core.
  In a small program on the same machine, another thread answered after 6 of 150 such signals, and after 0 of 150 once the sender waited for the state `T`. `LocalNode.pause` now waits. This is the likeliest cause of the failure in CI.
- **The simulations starved everything else.** Three of their classes each use every core. They now run at the lowest priority, which cannot change their results.

A failed run now ends with the names and messages of its failed tests.

## A node that vanished as it started

In one run, `OldFoldersIT` failed with "node 1 is not ready in time". Node 1's log showed that node 2 refused every dial from the second second on.
Nodes 1 and 3 were right to wait: after a restart of all three, each [needs both others' testimony](restarted-replicas.md). Node 2's log was not kept, so **its cause is inferred, and not proven.** A model looked into it.

| guess | what was found |
| --- | --- |
| The node crashes on an old folder, or at a new address | 0 of 55 starts of that sample failed, on four busy cores, half of them staggered |
| Another test took its port | `Ports` holds it, and no script's fixed port was that one |
| `LocalNode` took the killed process for alive again, and never started another | 0 of 1,500 killed processes seemed to come back |
| Another test killed it | Shown to be possible, as follows |

- **Scripts killed by IDs that were long dead.** A script keeps its nodes' process IDs, and kills them all as it ends, even those of nodes that refused to start minutes before.
  Linux has only 32,768 IDs here, threads take them too, and a signal to a thread's ID kills its whole process. `healthy-after-a-failed-restart.sh` killed a bystander in which a thread had been given such an ID, 152 s after its node had ended.
  The scripts' `kill` now reaches only what they started (`signals.bash`). Namespaces for IDs were the other way, but the JVM and libfaketime name shared files by them.
- **Scripts had fixed ports among those that `Ports` gives to other tests,** and reserved none. No failure was traced to that. `Script` now gives each its own, from 61,000.
- **The failure named the wrong node.** A wait for a cluster now ends as soon as any node has ended before it was ready, with that node's status and log. A wait that runs out shows every node's log.

`HarnessIT` tests the first and the last.

## One queue

`.ci/run` took over 30 minutes on 32 cores. It built the tree four times, gave 12 cores to Maven and 20 to the slow classes whatever either had left to do, and ended with three serial steps.
Now `mvn verify` is the only build of the tree, and the first job of `.ci/queue`. Every figure here is from five cores, most of them shared with other jobs.

| where the time goes | measured |
| --- | --- |
| The checked build, with no tests | 128 s, and 390 s of CPU |
| `mvn verify` | 670 s on four shared cores, and 1,646 s of CPU |
| The Spin models | 927 s of CPU |
| A seed | About 3 s of CPU once compiled, and not the 11 s that we had assumed |
| Compiling the simulator, in each new JVM | About 60 s of CPU for its first 60 seeds |
| A class of real processes | 21 to 250 s. It keeps 0.4 to 2 cores busy, and most over 1. We had guessed that they mostly wait |

| option | finding | chosen |
| --- | --- | --- |
| A JVM for each class of simulations, or for each batch of seeds | Each pays for compiling again, and `SeedsTest` needs the marks of all its seeds together | No. `SeedsTest` is one job with a thread for each core. The scripted classes share a few JVMs, which take the next class when free |
| Other flags for 60 seeds, once each | G1: 261 s of CPU. Parallel, with 2 GB of young heap in huge pages: 240. That with compact headers: 263. The traces were equal | No: one run cannot tell that from noise. The shared JVMs use the serial collector only to stay small |
| Cheaper flags for nodes | Not tried: the tests would no longer run what users run | No |
| Build, and then test | Most cores would wait for the chain of modules | No. Maven writes a module's class path once its tests are compiled, which starts them |
| `nice` for the simulator | It left the JVM's compiler and collector threads at full priority | `SCHED_IDLE` for the whole JVM. Only `mvn verify` still uses `nice` |
| More classes on four cores | Their load does not allow it | Two, as before. Three only if their recorded loads leave two cores idle |

- **Namespaces.** A private `/tmp` and `/dev/shm` answer the objection above. Process 1 is a shell, which reaps orphans. A card that leads nowhere keeps Netty from warning. A checkout in `/tmp` is mounted back in.
- **`PageTest` failed twice on four cores:** eight lanes had not merged back to six after two minutes. We blamed starvation, wrongly, for the second time it had the cores to itself.
  A node has two loops on four cores, and had four on Maven's twelve. Told that it had twelve, on the same four, the test passed, once. So each class that Maven ran now sees eight cores, as its nodes did in effect before.
  **Why the lanes do not merge with two loops is not traced,** and may be a bug.
- **Nothing was dropped.** By the old rules and the new, the same 616 classes run, with the same tagged parts, and none twice. `SeedsTest` is unchanged, and `FewSeedsTest` adds 100 seeds for `mvn verify`.
  Each run checks that Maven left a report for every class that is no job. Planted classes that skip, abort, fail or hang each failed the queue, and were named.

### On 32 cores

The whole queue ran once, and **had not quite ended after 38 minutes,** so it is no quicker than before, and misses the aim of 20. It was held for 8 of them from starting new jobs, to let the simulations finish, but the cores stayed over 90% busy.

- **The CPU is the limit, and not the order.** Real classes alone took about 30,000 s of it, `SeedsTest` 6,900 and `PastBugsTest` 5,700. Twenty minutes of 32 cores is 38,400.
- **Most cores idle for the first five minutes,** since each module's tests run before the next module compiles.
- **The simulations get almost nothing until the real classes end,** so their failures come last. `PlantedBugsTest` was the tail: its hunts share one JVM with a serial collector.

To go further, classes of real processes must cost less. Each starts cold JVMs, whose compiling is probably most of that.

## A search for the next failure

A full run failed in one test of 479, `SlowSliceLagIT`. That was [a false figure](bugs/slow-slice-lag.md). Its cause came in two of four further runs. The tests of real processes that were new since 0.2.0 were then read, and about 20 classes were run on four cores, beside builds and simulations at full priority.

| class | under that load |
| --- | --- |
| `SkewedBacklogsIT` | **Failed both cases:** 1,177 and 2,005 of 6,000 large messages came in its minute. On two calm cores, the one case that was run took 33 s |
| `HeldMapsIT`, `TunnelBacklogIT` | A payment waited up to 1.8 s, of the 5 allowed |
| `FrozenLeaderIT`, with 14 freezes | The group never fell the 50 messages behind that it may |
| The threaded tests of `modules/net`, eight times, and the other classes, once each | Passed |

- `SkewedBacklogsIT`, `HeldMapsIT` and `SiegeIT` now have four cores to themselves. No limit changed. A whole run has not been timed with that.
- `PoisonIT` [read two figures twice](test-changes.md#figures-that-were-read-once), across a possible change of leader. By reading, a merge by hand in several other classes can meet one too, and then has an unknown outcome.
- **The heaviest simulations are not held back** until the real classes end. The scripted ones would take the same idle cycles, and `PlantedBugsTest` would end later still.
- **Ordering `PlantedBugsTest`'s cases gains nothing,** since it runs one hunt at a time, on 12 threads. Several at once would fill the tail, but need more heap, and that was not tried.
- **A change that deals every seed anew is a risk by itself.** In one run, planted bugs were first found at seeds 157,913 and 119,294 of 400,000, and 1,396 of 3,000.

## Four cores for each class

The next full run failed in another test, `FaultsIT`, which read health a second time and found the controller between two leaders. So two runs in a row failed in one class of real processes, and a different one each time. Mending them one by one would not end that.

- **All 163 classes were read for that kind.** [Twelve changed, and two helpers](test-changes.md#changes-of-leader-between-two-readings).
- **No two classes are now given the same four cores.** We infer that crowding makes leaders change, and have not measured by how much. From the recorded durations, the real classes should end after 2,500 to 2,900 s, and not 1,700. The simulations take the cycles that this frees, so the whole should take about as long. All but the simulations and models then ran with it, beside simulations at idle priority: all 169 jobs passed, in 2,182 s. No whole run has been timed with it.

The readers also found these in the product. Both have since been [mended](commands.md#changes-of-leader):

- A command that reads a snapshot fails at once while the controller changes leaders, whatever its `--timeout`. Waiting would cost 3 s in every real outage.
- A split or move by hand that is sent again across a change of leader is refused as "may have been carried out", and `mergeLanes` then stops halfway. `PartitionsIT`, `OutboxRelayIT`, `GroupsUnderFaultsIT` and a few others are exposed to that for about one commit's time in each seal.
