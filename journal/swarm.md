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

[Swarm testing](https://doi.org/10.1145/2338965.2336763) leaves most features out of each run, because features suppress each other. `FaultPlan` draws one of three styles, and a tenth to six tenths of the 30 kinds of `Fault`.

| Style | Seeds | Faults | Judged |
| --- | --- | --- | --- |
| `BURST` | 70% | overlap, last up to 6 s, for 2 to 10 s. This was the old generator's only style | safety, recovery |
| `LONG` | 15% | overlap, last up to 15 minutes. The load is thinned, so the seed stays cheap | safety, recovery |
| `SINGLE` | 15% | one at a time, up to 12 s, while an operator works | also that every write takes under 5 s |

- **Aim.** `Triggers` strikes within 100 ms of a log line, a frame, a restart or a command. It knows only their kinds, and favours rare ones, so a new protocol step is covered as soon as it logs or sends anything.
- **Steps.** A quarter of the seeds also have one fault that strikes at the very moment of a step, before what it sent can arrive (`Steps`). A step is any kind of frame or log line that has not occurred for a second.
  These come on top of the seed's other faults.
- **Commands.** `Operator` draws from 11 kinds, and also acts just after faults. In two seeds of three, some attempts are delayed by up to 8 s, so they arrive late and twice.
- **Founding** is under faults in one seed in eight, with nodes that start late. One in eleven has small disks, which a topic fills for good (`Clicks`).
- **New checks.** `RETAINED`: nothing is deleted before some retention that was in force has passed, in true time. `BRIEF`, `FENCED` and `RESERVE`. A gap behind any acknowledged message is caught at once.
  A new group or a seek is owed all that is sent after its answer; it used to be excused until the faults had ended.

The generator stays within the promises, and [test-changes.md](test-changes.md#the-swarm-generator-not-yet-checked-by-a-second-reader) lists each place where it holds back.
A seed costs about 0.45 s of CPU and 33 simulated seconds, where it cost 0.16 s and 11.

## Finding the old bugs again

A seed counts only if it passes with the fix in place. The rates come from a few hits each, so they are good to a factor of two or three. First seeds change with any change to the code. CI runs the rows marked so; `-Dbraid.slow=true` runs them all.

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
| 9. a full replica never rejoins | `FULL_REPLICA_NEVER_REJOINS` | 99 | 600 | |
| 10. two voters | `TWO_VOTERS` | 182 | 300 | |
| 10. a live voter is deleted | `LIVE_VOTER_DELETED` (log alone) | 294 | 220 | yes |
| 10. a commit on two of four voters | `COMMIT_ON_TWO_OF_FOUR` (log alone) | 2,625 | 2,500 | |
| 11. endless elections | `ENDLESS_ELECTIONS` (log alone) | 19 | 90 | yes |
| 12. a child is not opened across a cut | `CHILD_NOT_OPENED_ACROSS_A_CUT` | 100,355 | 50,000 | |
| 12. a node that nobody can dial | `UNREACHABLE_NODE_TAKEN_FOR_UP` | 14 | 10 | yes |
| 12. clients cut from a leader | `CLIENTS_WAIT_OUT_A_CUT` | 195 | 160 | yes |
| 12. a useless relay | `RELAY_NEVER_REPLACED` | 2,808 | 15,000 | |
| 13. a late vouch | `LATE_VOUCH_IGNORED` | 250 | 1,300 | |
| 13. a slow founding | `SLOW_FOUNDING` | 956 | 1,300 | |

Bug 11 once took 3 million seeds, and three of these were never found. No seed was special-cased:

| Mutant | Why it was missed | What found it |
| --- | --- | --- |
| Endless elections | The seeds with slow refills had none: a download was paced only between the chunks of one file, and their files have one chunk. That was a bug too | Pacing every chunk. A ring that shrinks with the tail was our first guess, and alone gave one seed in 80,000 |
| A live voter is deleted | The log's stand-in controller never gave up on a replica, and its nodes deleted by a rule of their own. And the harm needed a second fault | A controller that gives up just after a fault, the real rule, and a check at the deletion itself |
| A commit on two of four | The referee asked for two copies, however many voters there were | It asks for a majority |
| An unopened child | Aimed faults struck after the frame had arrived | Faults at steps. **It is still rare**: one hit in 48,000 seeds, so 100,000 may miss it. `UnopenedChildTest` holds it |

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
| just before 48a278e1 | 12,000 of the system, with the two eased checks restored | **3**, all `RESERVE` ([fixed](full-replicas.md#the-budget)) |
| just before 32ec06d6 | 1 to 20,000 of the system, and 1 to 20,000 of the log alone | none |
| 0a2e047f | 200,001 to 248,000, of the system and of the log alone | **4**: three nodes stopped by a stale status, and one backlog paced too slowly. [Both bugs are fixed](bugs.md), and those seeds pass with the fixes |
| 141be1f3 | 1 to 100,008, of the system and of the log alone, run once | **2, both open.** A write waited 5 s under one fault. None lost, reordered or repeated a message |

The two that are open at 141be1f3:
- **84951.** A leader's disk is nearly full, but above its reserve. A topic's share of the free space then refuses its writes ("at its quota of bytes"), and the leader does not give way to a replica that has room.
- **70082.** One node of three loses power, and a send made 0.3 s later is still unanswered after 5 s, though every log has a leader within 1.5 s. It is not traced.

With the fixes of fb9d1e1 applied to 5154804, 25 of the 33 pass. At fb9d1e1 itself only 500 seeds have run, and they passed. These eight were open at that commit:

| Seeds at 5154804 | What happens |
| --- | --- |
| 12914, 68225, 68661 | Two nodes start unmounted, and then one is destroyed. The other fences itself after it was vouched for, and waits for the lost one |
| 73449 | A promotion is uncommitted, a voter is destroyed, and the learner restarts as having lost data |
| 53938 | A dead letter is sent into a dead connection for ever (since fixed) |
| 68863 | Releasing 125 sub-keys at once takes just over the 60 s allowed: 124 were done |
| 58080 | A merge across logs is retried for ever |
| 72140 | A follower takes 4.1 MiB of an 8 MiB reserve |

73449 and 72140 were bugs, and have their rows in [bugs.md](bugs.md). Most of what 72140 took was by design: a full follower may spend an eighth of its free space to catch up, in each of its logs.
In 12914, 68225 and 68661 the node was right to wait, and the simulated operator now [repeats a revoked vouch](test-changes.md#the-simulated-operator-repeats-a-revoked-vouch-not-yet-checked-by-a-second-reader).
