# Swarm testing

**Decision.** Each seed draws its own kinds and rates of fault and of operator's command, and any fault may strike at any step.
Safety is checked throughout, and progress once the faults have healed.
`PastBugsTest` removes the fix for each bug that the old generator missed, and requires ordinary seeds to find it again.

## The problem

100,000 seeds passed while the code had 13 ways to lose a message or stop a log. Each was found by hand, with a script that did something the generator never did.

| The old generator | So it missed |
| --- | --- |
| Skewed a clock by an hour at most, and back by 3 s; never checked what retention deleted | a fast clock deleting messages |
| Lost a disk only when the cluster was whole | the window with two voters |
| Healed every fault within 6 s | endless elections; a slow founding |
| Gave disk space back | followers that ignore the reserve |
| Never reused an ID, or started a node without its volume | two leaders; a log reopened from one copy |
| Deleted only an unused topic, and sought only after the faults | late commands; re-created topics; stale trims |
| Judged no write's wait | one-way reachability, which always recovers once it heals |

## What a seed draws

[Swarm testing](https://doi.org/10.1145/2338965.2336763) leaves most features out of each run, because features suppress each other. `FaultPlan` draws one of three styles, and a tenth to six tenths of the 29 kinds of `Fault`.

| Style | Seeds | Faults | Judged |
| --- | --- | --- | --- |
| `BURST` | 70% | overlap, last up to 6 s, for 2 to 10 s. This was the old generator's only style | safety, recovery, and the 5 s after the last change of faults, where a log has a majority |
| `LONG` | 15% | overlap, last up to 15 minutes. The load is thinned, so the seed stays cheap | the same |
| `SINGLE` | 15% | one at a time, up to 12 s, while an operator works | also that every write takes under 5 s |

- **Aim.** `Triggers` strikes within 100 ms of a log line, a frame, a restart or a command. It knows only their kinds, and favours rare ones, so a new protocol step is covered as soon as it logs or sends anything.
- **Commands.** `Operator` draws from 11 kinds, and also acts just after faults. In two seeds of three, some attempts are delayed by up to 8 s, so they arrive late and twice.
- **Founding** is under faults in one seed in eight, with nodes that start late. One in eleven has small disks, which a topic fills for good (`Clicks`).
- **New checks.** `RETAINED`: nothing is deleted before some retention that was in force has passed, in true time. `BRIEF`, `FENCED` and `RESERVE`. A gap behind any acknowledged message is caught at once.
  A new group or a seek is owed all that is sent after its answer; it used to be excused until the faults had ended.

The generator stays within the promises, and [test-changes.md](test-changes.md#the-swarm-generator) lists each place where it holds back.
A seed costs about 0.45 s of CPU and 33 simulated seconds, where it cost 0.16 s and 11.

## Finding the old bugs again

A seed counts only if it passes with the fix in place. The rates come from a few hits each, so they are good to a factor of two or three. CI runs the rows marked so; `-Dbraid.slow=true` runs them all.

| Bug | `PastBug` | First seed | One seed in | CI |
| --- | --- | --- | --- | --- |
| 1. a wrong clock | `RETENTION_BY_THE_WALL_CLOCK` | 62 | 110 | yes |
| 2. a stale directory | `TRIM_BY_A_STALE_DIRECTORY` | 39 | 40 | yes |
| 3. unmounted volumes | `REOPENED_FROM_ONE_COPY` (log alone) | 646 | 800 | yes |
| 3. a read error | `READ_ERROR_TAKEN_FOR_A_POWER_CUT` (log alone) | 29,152 | 30,000 | |
| 4. a reused ID | `REUSED_ID` | 289 | 220 | yes |
| 4. a reused address | `REUSED_ADDRESS` | 162 | 180 | yes |
| 5. a re-created topic | `MAP_OF_A_DELETED_TOPIC` | 1 | 10 | yes |
| 5. a deleted parent | `DELETED_PARENT_TAKEN_FOR_FINISHED` | 570 | 400 | |
| 6. a late command | `COMMAND_RUN_TWICE` | 139 | 60 | yes |
| 7. a slow call | in `PlantedBugsTest` | 1 | | yes |
| 8. a failed send | in `ThreadedProducerSeedsTest`, on real threads | | | yes |
| 9. followers and the reserve | `FOLLOWERS_IGNORE_THE_RESERVE` | 92 | 120 | yes |
| 9. refills and the reserve | `REFILLS_IGNORE_THE_RESERVE` | 30 | 70 | yes |
| 10. two voters | `TWO_VOTERS` | 182 | 300 | |
| 11. endless elections | `ENDLESS_ELECTIONS` (log alone) | 4,683,298 | 3,000,000 | |
| 12. a node that nobody can dial | `UNREACHABLE_NODE_TAKEN_FOR_UP` | 14 | 10 | yes |
| 12. clients cut from a leader | `CLIENTS_WAIT_OUT_A_CUT` | 195 | 160 | yes |
| 12. a useless relay | `RELAY_NEVER_REPLACED` | 2,808 | 15,000 | |
| 13. a late vouch | `LATE_VOUCH_IGNORED` | 250 | 1,300 | |
| 13. a slow founding | `SLOW_FOUNDING` | 956 | 1,300 | |

**A run of 100,000 seeds would still miss bug 11.** It needs one follower refilling and another down for six minutes, with nothing else in the way. Only one seed in 125 is long enough, and the hunt skips the rest, so it takes about an hour of CPU.
`RingTest` and `EndlessElectionsTest` hold it.

Three mutants were never found, and only scripts hold them:

| Mutant | Seeds tried | Held by |
| --- | --- | --- |
| 10. a live voter is deleted (`Directive.provesRemoved`) | 2,900, and 31,000 of the log | `ChosenAgainTest` |
| a commit on two of four voters (`Raft.wouldCommitOnAMinority`) | 20,000 of the log | `MembershipTest`, `membership.pml` |
| 12. a child is not opened across a cut (`Peers.forward`) | 69,000 | `UnopenedChildTest` |

## New bugs

Each has a row in [bugs.md](bugs.md). Most lay between two fixes that were each right alone.

- The controller waited for a disk that only the controller could admit (1 seed in 1,000).
- After a seek and a change of leader, two workers held one sub-key (1 in 4,000).
- A delete that had timed out ran after its topic was created again (1 in 11,000).
- A full follower never freed its disk, once a trim no longer closed a segment (1 in 13,000).
- A policy dead-lettered a message for a timeout (1 in 22,000).
- A learner kept in office a controller that could commit nothing (1 in 4,000).
- A dropped learner deleted itself, though a leader had written its promotion (1 in 50,000).

## Wrong guesses

- **That aiming at log lines was enough.** A reservation and its `Open` log nothing in between, so frames are triggers too. That still did not find the unopened child.
- **That a looser check costs nothing.** One seed in 13,000 failed `RESERVE` through entries in flight, which the simulator does not shrink. A larger allowance made bug 9 over 100 times rarer. Less even disks brought it back.
- **That a hunt cannot pass by accident.** With an empty symptom, one matched "passed". `Hunt` now requires a failure that the sound code does not have.
- **That a whole cluster has repaired its loss.** A leader calls a follower in sync for a second after it last was, even if its disk has been swapped since.

## Long runs

| Commit | Seeds | Failed |
| --- | --- | --- |
| 5154804 | 1 to 100,000 of the log alone: 1,100 simulated hours | none |
| acc6759 | 1 to 100,000 of the log alone, and 1 to 100,000 of the system, run once | none |
| 5154804 | 1 to 100,000: 890 simulated hours, in 4 minutes on 400 cores | **33.** None lost, reordered or repeated a message |

With the fixes of fb9d1e1 applied to that code, 25 of the 33 pass. At fb9d1e1 itself only 500 seeds have run, and they passed. These eight were open at that commit:

| Seeds at 5154804 | What happens |
| --- | --- |
| 12914, 68225, 68661 | Two nodes start unmounted, and then one is destroyed. The other fences itself after it was vouched for, and waits for the lost one |
| 73449 | A promotion is uncommitted, a voter is destroyed, and the learner restarts as having lost data |
| 53938 | A dead letter is sent into a dead connection for ever (since fixed) |
| 68863 | Releasing 125 sub-keys at once takes just over the 60 s allowed: 124 were done |
| 58080 | A merge across logs is retried for ever |
| 72140 | A follower takes 4.1 MiB of an 8 MiB reserve |

73449 and 72140 were bugs, and have their rows in [bugs.md](bugs.md). Most of what 72140 took was by design: a full follower may spend an eighth of its free space to catch up, in each of its logs.
In 12914, 68225 and 68661 the node was right to wait, and the simulated operator now [repeats a revoked vouch](test-changes.md#the-simulated-operator-repeats-a-revoked-vouch).
