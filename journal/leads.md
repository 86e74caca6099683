# Leads that nobody has shown

Models read these in the code, or saw them once. None has been repeated, so none has a bug's page.

| area | lead |
| --- | --- |
| workers | After a rollback, a long call may overlap another if it is in another log, or if the leader has not restarted |
| producers | With three clusters of `record/mix.py` on four cores, two runs ended with named sends that had no answer. In one, 136 sends failed for good as unknown, past a producer window of 20 s |
| nodes | `MembersCheck` counts a restart only once it has an epoch. A replica that was cut off may serve beside one retired disk, while a second has testified and has yet to take one |
| reads | Each read at a lane's end commits an entry, which may use up a full disk's reserve |
| nodes | Once, with `node/directory` unopenable on all five nodes, one ignored the controller's node as newer |
| switches | Once, a worker was wrongly told that its group was deleted. By reading, both places that say so act on a current directory |
| the check | `archives_brief`, `mirrors_brief` and `named` have run only on four busy cores, where they broke promises of time and no others. Writes waited up to 7.3 s after a cold start, and once 5.9 s with no fault, while the machine stalled |
| full disks | A full log saves its uptime twice a minute. Nine logs would use up the default reserve in four months |
| bookmarks | On seed 91402 of `record/mix.py`, a read left one lane out of its expired ranges, though it ended with 1 |
| seeds | On d956c5a0, a write waited 5 s in seed 91003805. It passes on later commits, and was not traced |
| gateways | A lease of 1.5 s may let no call begin at round trips near that. `kafka-retries-redo-a-burst` missed its 120 s twice on two cores |
| upgrades | Once in five runs, the format was raised just after a node was killed. A heartbeat is believed for 2 s |

These leads about delivery are closed.

| lead | verdict |
| --- | --- |
| A repair's merge inherits one parked ID twice | Shown, and [fixed](bugs/parked-in-both-histories.md) |
| A long call from a lost history overlaps another | Shown, and [fixed](bugs/call-of-a-lost-history.md) |
| An update with a gap lets a group at the end skip messages | Shown as a trim, and [fixed](bugs/gapped-update-passes-for-news.md) |
| Leases or reads use up a full disk's reserve | Shown, and fixed for [leases](bugs/leases-use-up-the-reserve.md) and [reads](bugs/reads-use-up-the-reserve.md) |
| A worker whose first tunnel fails loses its slice | Not shown. On 20 seeds with seven nodes, a worker in a call was cut off from its leader, along with one or two other nodes, and kept its slice. An election at the same time was not tried |
| Children overtake a passed parent just after an outage | By reading, they overtake only slices that were stuck, in a lane with over 32 stuck messages. G9.6 says that those come later |
| A passed sub-key is not listed while its child's log is down | By reading, `group describe` and `group release` then say that reports are missing |
| A message that keeps timing out delays other retries | By reading, only while new messages fill every call, and no order changes |
| SIGTERM to all of `consume --exec` lists a sound message as stuck | Shown, and [fixed](bugs/group-signal-blames-a-message.md) |
| `Balancer.onUncut` passes 256 slices | By reading, by at most one for each child. That number only stops further cuts |

These scripted tests pass on the default seed, and fail on a5a6928b with another `-Dbraid.seed`. So they may fail when any trace moves.

| test | seeds that fail on a5a6928b |
| --- | --- |
| `BacklogTest.thirtyTwoSlicesCostOneScan` | 1 of 10 |
| `DeferredSegmentsTest.aDeleteFreesItPromptlyHoweverManySegmentsItLacks` | 5 of 40 |
| `FullBufferTest.oneThatTakesTheWholeBufferDelaysNoOtherKey` | 2 of 40 |
| `ReliefTest.lanesThatWereShedStayAwayWhileTheirLoadLastsAndThenGoHome` | 2 of 30 |

The set-up of `LostChangeTest` failed on one commit, and passed on later ones. It was not traced.

`lost-with-the-controller nodes`, of `LostNewsIT`, once missed its set-up ten times in a row. It needs a split to choose an added node's log, and a split takes the logs that answer first, as on a5a6928b. It set up at the first try on quiet cores, and at the third on crowded ones.

## From the last testers

None of these was traced or shown.

- Writes waited 5.5 to 7.5 s in a sale beside one full disk, with lanes of 80 messages. Pacing is suspected.
- A `--key` bookmark may wrongly say that the cluster has gone back, after a merge whose ancestors' ends are unknown.
- Another mirror's copier that joins again during a switch may stall it behind the fence. A mirror that is overtaken there is told to start again, which a fenced source may not allow.
- A gateway may blame a worker's link when another worker of its process holds the interpreter's lock.
- `ProgramSink.kill` lists the descendants of a process that may have ended, and whose ID may be in use again.

## Since fb4bf858

- By reading, a copy that asks again for a chunk which was only slow has about six unanswered, and not four, and has under half a second for the answer. One such stall halves its limit for the whole refill.
- Why `OversizedSaleTest`'s own seed went from 52 ms to 74 has not been traced.
- `ReliefTest.nothingMovesWhenEveryBrokerIsAsFull` fails on about one seed in six: a full log sheds to another.
- With nodes that saw four cores, `PageTest`'s lanes twice failed to merge from 8 to 6 in two minutes. It passes on eight.
- fb4bf858's TypeScript client once overlapped a blocked call on today's nodes, after two kills. It was not tried on its own release's.
- By reading: two copies that were made a second apart have Kafka offsets a million apart. So once a partition has a million messages, an offset of one may be taken for the other's.
- By reading: a switch and a restore carry no note of [possible second copies](../docs/named-producers.md#possible-second-copies), so the new site's health would not report them.
- `key split` answers a key of 70,000 bytes with "a malformed frame". It takes an `--until` 200 million years away.
- Of three copies under three principals, one skipped unconfirmed rows, which breaks the second rule. Two names then stored 1,040 rows twice, and health passed. Presumably the skip told them apart for good. With no skip, none was.
- On eight shared cores, `bulk` once saved only 20,000 a second from a cold start, with brokers nearly idle, and 7.4 of 10 million sends failed as not written. That was 9455e6fd, with log threads off and on. On 32 idle cores, 245d6108 and cdf7a9ea both carried it.
- `OldFoldersIT` once read none of its released messages. [Its set-up](test-changes.md#set-ups-that-raced) was changed on a guess.
- The check's `letters` and `hangs` wait for health, which now fails while a lane's children wait for a stuck message. They have not been run since.
