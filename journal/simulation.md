# The simulation

**The problem.** The faults that lose money need three or four things to go wrong within
milliseconds of each other. Real processes give a few such moments an hour, and cannot replay one.

**The choice.** Brokers and clients are state machines behind four ports, so the real code runs on one
thread in simulated time. `sim-world` has the ports; `sim` has the stories and the checks.

    ./braid sim --seeds 3000 --marks     # many seeds, and the rare branches that they reached
    ./braid sim --seed 448               # one again, with every log line and fault
    ./braid sim --log-only --seeds 30000 # the replicated log alone, ten times as cheap

- **The seed picks everything**: cluster size, limits, load, and which kinds of fault exist at all.
  With every kind at once a cluster is always down, and reaches nothing interesting.
- **Limits are shrunk**, not loads grown. A lane that takes 200 messages a second splits on a few
  hundred messages.
- **Faults are also aimed**: now and then one strikes within 20 ms of a node's logging anything.
- **Checks look from outside** (`Promise`, `Referee`). "Synced on a majority" is judged by finding a
  message's bytes among the writes that each disk has made durable. The product has no hook for it.
- **What MicroRaft swallows fails the run.** It logs what its tasks throw, and goes on.
- **Bugs are planted** by loading a second copy of the classes with one method replaced (`Mutant`).
- **A failing seed becomes a script**, in a `RegressionsTest`. The seed itself tells another story as
  soon as any code changes.

## Where the simulator itself was wrong

| It said | In truth | Now |
| --- | --- | --- |
| An entry was synced on one disk only. | A torn write had landed whole; or a backup had made the page cache durable. | What landed is compared with what was written. A backup holds only what is durable. |
| A node never heard from a restarted peer. | Frames that a paused process had not read counted against the sender's window for ever. | They stop counting when it dies. |
| A message was stored after a gap. | The simulated producer lacked the threaded one's rule for sends on their way to the loop. | It has the rule. |
| Two workers held one range. | After a rejoin the old lease runs on, with nothing left to handle. | A rival must also have been sent that offset or a later one; and each handling needs a lease of its own. |
| A message was in no lane. | The directory had yet to hear of the last seal. | The check waits for it. |
| Two workers held one range, after a seek. | We took it for a harmless lease of the old group's. The simulator was right. | The excuse is gone, and a seek waits those leases out. |
| A log never healed after a node was destroyed. | The operator had vouched while a node was still down. | It waits until the rest are running. |
| Nothing. | Its kernel broke a silent connection after 10 s, which hid a real stall. | 15 minutes, as in Linux. |

## The long run

These were all with the first fault generator, which missed 13 bugs: see [swarm.md](swarm.md).

We set out to run 100,000 seeds, and reached 75,000 in the time that we had. Each ran once, on the newest commit of the moment.

| Seeds | Commit | Failed |
| --- | --- | --- |
| 1 to 20,000 | 128fb4a | 17049: an overtaken account of a log's voters. Fixed in 880d509 |
| to 25,000 | 3fc5a87 | 24745: a log that was founded afresh never formed. Fixed in 6844211 |
| to 30,000 | 0583580 | 25986: the same |
| to 35,000 | 3d5b994 | none |
| to 75,000 | 6844211, and later commits with the same simulated code | none |

All three were failures to recover, and each passed once its fix was applied to the code that it failed on. Both bugs have named
tests in [bugs.md](bugs.md).

After the work on overload, seeds 1 to 100,020 ran twice, on 480 cores, in about a minute each time.

| Commit | Failed |
| --- | --- |
| just before c8e6d85 | 6058 and 94215 |
| c8e6d85 | 94215 |
| baa391f: the auditor's run of seeds 1 to 100,000, 314 simulated hours | 94215 |
| 356e072: the same | 94215 |

Neither was unsafe: a send that was in doubt across a change of leader was refused as too old, and ended as "unknown". Both are
fixed, and scripted in `WrongClocksTest`: see [clocks.md](clocks.md).

Then 30,000 fresh seeds ran, between 200,001 and 232,000: 8,000 at 81ec832, 10,000 at 440bb95 and 12,000 at b151e86. None failed.

When the third round's code was frozen, at 2debcbf, the auditor ran seeds 1 to 100,000 once: 317 simulated hours, on 160 cores, in 101 s. **None failed.**
After two more fixes, another auditor ran them once at b8a6e3e: 316 simulated hours, in 137 s. **None failed.**

On the code of 8d91de9 they ran once more, and **seed 75009 failed.** Nothing was unsafe, but a log never recovered. One of its three nodes was destroyed, and
0.7 s later the other two lost power, one of them while its syncs took 415 ms. That one took the hole in its log for damage, and nobody may vouch for a damaged disk.
It is fixed, and scripted in `PowerCutTest`: see [holes.md](holes.md). At e6abafa, seeds 1 to 3,000 and 10,000 of the log alone ran once, and none failed.

On the fifth round's code, 04ae3f0, seeds 1 to 100,000 ran once: 309 simulated hours, in 1,070 s. **None failed.**

With the new fault generator, on the production round's frozen code, acc6759, the auditor ran seeds 1 to 100,000 once: 908 simulated hours, on 400 cores, in 205 s. **None failed.**
Nor did any of seeds 1 to 100,000 of the log alone (1,104 simulated hours). The run before it, at 5154804, had [33 failures](swarm.md#long-runs). Not all of those were mended in the system:
for three, [the simulated operator was changed](test-changes.md). A seed's run also changes with the code, so this is a new sample, and no replay of those 33.

Every failing seed that the journal names by number is now a scripted test, which [bugs.md](bugs.md) names.

## What it does not cover

- Time. Computing is free here, so promise 5 is checked only for its timeouts, and both it and promise 6 are measured on real processes.
- Threads: Netty, the real disk, and the clients' threaded shells.
- A disk that is lost while a cluster is first formed; TLS and access rules.
- Damage to two disks in one run, which promise 1 does not cover, since damage can lie unnoticed.
- An upgrade, since there is only one version; and frames that
  are repeated or reordered within a connection, which TCP rules out.
- CI plants a bug for every check in `Promise` but `INTACT`. With checksums turned off a seed did break that one, but too slowly for CI.

## A crash of the JVM

One run of `PastBugsTest` ended with a segmentation fault in Temurin 25.0.3's C2 compiler, in `PhiNode::Ideal`, while it compiled MicroRaft's `RaftLog.appendEntry`. The same code had passed just before.
The simulator's tests now leave that method to the interpreter. The crash was seen once and not reproduced, so that is a precaution, and no proven cure. Nodes still compile the method, and none is known to have crashed so.
