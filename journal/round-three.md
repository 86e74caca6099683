# Round three: correctness only

Each bug has [a page](bugs), with what its fix cost. This page holds what belongs to no one bug.

## The first stage

**The check** (`check/run`) broke 13 of 33 promises on the code of c79de7e, all for known bugs or stalls of the machine. `readmit` lost messages, and `frozen` stopped a group.
After the fixes, `readmit`, `members`, `requests`, `compaction` and `stragglers` broke nothing, and `frozen` and `mounts` missed only the 50 ms. Those runs were on commits in between.
The five timetables `deletes`, `media`, `letters`, `moves` and `turns` are new, and ran only on starved cores. They lost nothing, and their times say nothing.

**What changed for users.** The protocol is version 2, and a client or node of version 1 is refused by name. A failed send is retried with `Producer.resend`.
Folders of c79de7e open, as a tester's three soaks showed, but that version cannot read them afterwards. [One sale](bugs/sealed-backlog.md) was timed.

**Not shown.** Most fixes count as having failed their tests before because those were marked, and were not reverted. The testers only read about a third of the fixes.
Nobody has attacked the fixes of the testers' own later finds. No more than CI's 3,000 seeds have run on all the fixes together.

### Tests that depend on their seed

These failed on some commit in between, and passed again with no change of their own, because the traces had moved: `LateFixesTest`, `RetiredLanesTest`'s control, `RepeatedSalesTest.smallSales…`,
`CompactionTest.aFullFollowerCompacts…`, and cases of `SplittingTest` and `SlowNetworkTest`. `CrowdTest` and `SiegeIT` each failed once on starved cores. None was traced.
[What has been found since](test-changes.md#tests-that-depended-on-their-seed).

## The second stage

**The check** ran all 25 timetables, and 6 new ones, on 8ae676e5: 36 runs and 3.6 million messages. Nothing was lost, reordered or stored twice. It broke 6 of 44 promises.

| promise | why |
| --- | --- |
| B14 (5 s) | The restart beside an outage; dropped large packets, no new connections and swapped addresses, all fixed since; and starved cores. `stragglers` still took 5.3 s on cores of its own, beside a busy machine |
| B16, B17 (50 ms) | [others-over-50-ms](bugs/others-over-50-ms.md), in 72 of 989 seconds, by up to 289 ms |
| O1 (it heals) | [split-by-a-clone](bugs/split-by-a-clone.md), fixed since |
| B4 (a storm splits again) | The check's premise. Sends that arrived bunched made the first split 20 or 25 lanes wide, and no child then had over 0.4 of its limit. The first stage's last run was the same. The rule is unchanged |
| B6 (one owner) | The check's watcher never listed a lane that was born 0.35 s before its topic was deleted. The rule is unchanged |

**Undone.** The fix of [restart-beside-an-outage](bugs/restart-beside-an-outage.md), since it could lose messages.

**What changed for users.** The protocol is version 3. A message's ID has [a third part](bugs/clones-share-ids.md), which a ledger should store.
A limit on attempts counts only [`PoisonMessageException`](bugs/partial-outage-dead-letters.md). Folders of 8ae676e5 and c79de7e open with the IDs that they gave, and cannot go back.

**The first stage's leads** were all settled. Twelve were bugs, and have pages. Three were refuted by reading:
`Recalls.onReturn` acts only for the worker that holds the grant; `Peers.onHeard` takes a `machine` only from the address that it sends to; and `consume --idle` promises only that nothing came, as its help now says.
The last was a gap in the check, which now judges final failures.

**After the fixes,** `cloned`, `letters`, `mixups` and `restarts` were safe. They broke only the 50 ms, beside a busy machine, and the 5 s in a restart beside an outage.
Of 10,000 seeds none broke safety. That stop needed an operator in 1,321, and two more were late for it. `flash-sale` on 32 cores took as much CPU as at 8ae676e5, within 4%, and no write waited over 0.1 s.

**Not shown.** Only a reader has attacked `stuck-relay-queue`, `healthy-nodes-give-way` and the last change to `held-burst`, and nobody `close-from-a-stage` or the limit on a harmless burst.
A reviewer found that `KnownStops` asks for no restart, so another stop beside a destroyed node could pass as the known one.

## The third stage

**The check** ran all 31 timetables, and 4 new ones, on 315c4df3: 3.8 million messages. Nothing was lost, reordered or stored twice. The machine had three times as much work as cores. It broke 5 promises.

| promise | why |
| --- | --- |
| B14 (5 s) | [The restart beside an outage](bugs/restart-beside-an-outage.md), up to 16 s; [backlogs on saturated cores](bugs/sealed-backlog.md), up to 15 s and only partly traced; [relays-beside-a-clone](bugs/relays-beside-a-clone.md), fixed since; and 3 writes of 5.1 s in `narrow`, of which the machine stalled for 1.2 s |
| B16, B17 (50 ms) | [others-over-50-ms](bugs/others-over-50-ms.md), in 219 of 666 seconds |
| G1.11 | [timestamps-go-back](bugs/timestamps-go-back.md) |
| B4 (a storm splits again) | In `eras`, a lane at 98% of its limit stayed whole for 4 s. It split within the minute that is required. The rule is unchanged |

**A new loss** came from following the runbook: [a folder that is newer than the backup](bugs/node-newer-than-the-backup.md) destroyed the restored cluster. Testers and a reviewer got round the first three fixes. The last has only been read.

**The second pledge** [stays](pledges.md). A tester lost no message with it in 1,106 schedules. Of 460 that ran with and without it, 95 kept a leader only with it, and 6 only without. It brought two stops, and does nothing for a cluster of three.

**What changed for users** in the whole round is [in one list](changes-in-5e4459dc.md). The protocol was then version 4.

### What the first two stages' fixes cost

c79de7e and 315c4df3 ran in turn on one VM of 32 cores, with seed 1. These are all the runs. All were safe, and no send failed.

| | longest write, ms | other keys' p99 in their worst second, ms | broker CPU, s per million | client CPU |
| --- | --- | --- | --- | --- |
| `flash-sale`, c79de7e | 271, 62, 65 | **103**, 30, 31 | 42.1, 41.0, 40.1 | 44.8, 42.4, 41.6 |
| 315c4df3 | 117, 63, 78 | **71**, 40, 46 | 43.0, 41.3, 42.7 | 47.5, 44.6, 47.0 |
| `failover-at-peak`, c79de7e | 1,485, 1,122, 988 | **108**, 38, **90** | 51.7, 49.4, 51.2 | 44.3, 42.5, 44.2 |
| 315c4df3 | 1,127, 1,090, 1,123 | **69**, **67**, **74** | 52.8, 51.8, 52.9 | 47.6, 46.8, 47.9 |

So clients take about 8% more CPU, and brokers 3 to 4%. In the two sales that missed 50 ms, the host stole a tenth of the CPU or more. Each failover run missed it in as many seconds as it logged slow syncs.
In two sales of each version the hot key was still over 50 ms after its first second, which fails that workload too.

## The fourth stage

An outage cut off its first try, and took 75 minutes of the second. So the last check is not whole.

**The check** ran all 40 timetables on fab29f85, on a crowded machine: 3.6 million messages. Nothing was lost, reordered or stored twice, and the cluster always healed. Of its 46 promises it broke 7.
Each was matched to its bug by fault and symptom, and was not traced.

| promise | worst | why |
| --- | --- | --- |
| B14 (5 s) | 11.9 s | [restart-beside-an-outage](bugs/restart-beside-an-outage.md), and [copy-beside-a-dead-node](bugs/copy-beside-a-dead-node.md) |
| B16, B17 (50 ms) | 212 ms; in 65 of 1,367 seconds, and 92 more while the machine stalled | [others-over-50-ms](bugs/others-over-50-ms.md) |
| G1.10 (a seek) | 1,879 messages skipped | [seek-under-slow-clocks](bugs/seek-under-slow-clocks.md) |
| G1.11 (timestamps) | 60 days back | [timestamps-go-back](bugs/timestamps-go-back.md) |
| O3 (commands) | One seek refused | [future-start-is-refused](bugs/future-start-is-refused.md) |
| G1.7 (the reserve) | 2.3 of 8 MiB left | [stale-free-space](bugs/stale-free-space.md), fixed since |

Six fixes and protocol 5 came after that commit. On the last code, 9eb913d0, only `tight`, `mounts`, `retries`, `backups` and `restores` ran: 386,000 messages.
They lost nothing and kept the reserve, and broke B14, B16 and G1.10 as above.

**Testers found new bugs to the end,** several of them in this stage's own fixes. The fixes of the last hour have been read by others, but not attacked.

**Not run on the last commit:** more than CI's 3,000 seeds; a quarter of an hour of `bench chaos`; the slow classes and scripts that are outside CI, the runbook's among them, which passed on 6153070b.
The commands under "Use it" passed from a clean clone with an empty Maven repository, also on 6153070b. `./braid demo` and `mvn verify` were not run that way.
The scripted tests ran on seeds 2 to 5 at dcdac2de. [Two still fail on seed 4](test-changes.md), and have no mark.

### What the fixes cost

c79de7e and fab29f85, or the last code, ran in turn on one VM of 32 cores, with seed 1. These are all the runs. All were safe, and no send failed. **Every run of both versions missed 50 ms.**

| | longest write, ms | other keys' p99 in their worst second, ms | broker CPU, s per million | client CPU | stolen by the host, % |
| --- | --- | --- | --- | --- | --- |
| `flash-sale`, c79de7e | 106, 135, 215 | 54, 84, 102 | 42.3, 41.1, 41.7 | 44.2, 43.6, 44.2 | 3, 6, 4 |
| fab29f85 | 287, 4,008, 723 | 129, 770, 173 | 40.7, 39.5, 41.1 | 45.6, 45.8, 46.6 | 10, 19, 11 |
| `flash-sale` again, c79de7e | 4,502, 3,711, 36,873 | 578, 406, 26,870 | 40.3, 39.9, 28.8 | 43.1, 43.3, 36.2 | 13, 10, 47 |
| 9eb913d0 | 3,196, 137, 220 | 537, 78, 119 | 40.7, 39.6, 41.0 | 44.4, 43.7, 45.3 | 2, 2, 6 |
| `failover-at-peak`, c79de7e | 1,097, 1,009, 949 | 84, 67, 52 | 52.6, 48.8, 52.6 | 44.4, 41.8, 45.4 | 3, 0, 0 |
| fab29f85 | 941, 1,021, 892 | 102, 111, 60 | 54.8, 52.6, 53.8 | 49.4, 47.6, 48.3 | 2, 0, 1 |

Clients take 2 to 9% more CPU, and brokers about the same. The new code had the slower sales in the first set, and the old in the second. Each time it was the one from which the host stole more, so these runs cannot tell the code from the host.
The protocol is version 5. [One list](changes-in-5e4459dc.md) has every change for users.

## Leads

### Leads that nobody has reproduced

- In `mounts`, on saturated cores, acknowledgements fell from 7,762 to 393 a second while a backlog stood.
- Beside a topic with a retention of 1 s, a backlog of 600 lanes took 17 s to read, and not 5. Merges by hand often fail as "too busy" on a busy machine.
- `produce` reports a failure only when its next line comes, or its input ends: once after 26 s, with a deadline of 2 s. By reading, it gives up on a full buffer after 60 s, whatever its `--deadline`.
- By reading, a paused worker that once hung still counts as hung in `Failures.areEnoughHung`.
- A failing message's [back-off](bugs/failing-message-takes-the-buffer.md) begins again at each grant. With workers that lived for 4 s, it was hardly retried until they stayed up.
- By reading: a node might take a lost history just after the controller sees it up; a node that is ahead in a lost history might briefly answer reads from it; and the first start after an upgrade might fail on a full disk.
- A reviewer lists [pages that say "fixed" though a part is left](test-changes.md#round-three-third-stage-a-second-reader). Three gaps that it found in the checkers are [closed](test-changes.md#round-three-fourth-stage-the-seeds-excuses).

### Leads that were refuted

- An empty node must take the directory of any seed, since the controller may need it. If that is a stranger's, it did no harm to the restored nodes (`NewerThanTheBackupTest.anEmptyNodeDoesNotPassAStrangersDirectoryOn`).
- `Stalled` ignores deferred files, and must: a leader that has deferred some may be the only one, and each is whole on the voter that it invites (`DeferredSegmentsTest.bothFollowersMayDeferInTurn`).
- With 32 slices isolated, a shared slice does go to a failing worker, whose say a dead letter needs. That is no bug: the guarantees let a 33rd stuck message hold up its slice, which waited as long with no failing worker. Other lanes waited for [another reason](bugs/room-kept-behind-a-back-off.md).
- A client that fills a node's connections, and then asks for tunnels, moves no log: the node counts a connection as taken before it refuses it (`TunnelLimitTest.aNodeThatIsFullKeepsItsLogs`).
- With the default buffer, 30 failing messages of 1 MB do delay other keys, by up to 4.1 s on two busy cores. But only those of their own slice, and only until they are isolated: promise 2 lets a slice wait once it holds a full share of the buffer. Another lane's keys on the same worker waited 142 ms at most.
- `consume --count N` does count a redelivery, and that is no bug: it writes N lines and commits no more than it wrote, and promise 4 allows a repeat. Its help now says so.
