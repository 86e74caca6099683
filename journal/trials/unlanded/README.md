# Fixes that have not landed

None of these is in the product. None has passed CI, and no tester has tried to break one, so their bugs are still open. Do not trust a page inside a patch that says "fixed".

`git am -3 series.patch` gives ten commits: format 5 and the holes in its first use; the scrubber and missing or unopenable files; clients that keep to one cluster; current answers about lanes; guarded deletes; and late commands.
The others are work in progress, and may not compile. Apply them with `git apply -3`. Marks now need a `failure`, and the open bugs now have pages, so expect conflicts there.

| patch | what it attempts | made on |
| --- | --- | --- |
| `receipts.patch` | The beginning of the fixes to producers' receipts | the series, up to "controller: answer an alter only once the topic's logs have it" |
| `copies.patch` | The losses of archives, bookmarks and `consume` | the series, up to "protocol: begin format 5, and close the holes that its first use would meet" |
| `limits.patch` | Nodes' crashes, stale rules, shown values, overtaken groups and the bridge | the series, up to "controller: answer an alter only once the topic's logs have it" |
| `disks.patch` | A hung disk under idle logs | the series, up to "log: scrub the device, and tell missing, unopenable and damaged files apart" |
| `stamps.patch` | TypeScript's generator handlers, and a model of history stamps | the series, up to "controller: answer an alter only once the topic's logs have it" |
| `upgrade.patch` | A roll from a5a6928b, its archive and bookmarks, and slow classes beside the rest of CI | the series, up to "sim: find a frame's kind behind its format mark" |

## What is known

- A frame of format 5 begins with a mark, so tests that aim a fault at a frame's first byte miss it. The series changes five such places. Nobody else has checked that change, or the other changes to fault tests in these patches.
- `LastReleaseIT` fails at its first merge, while every node still runs a5a6928b. A move home is refused again and again with "the other log is down or too busy". That is not traced. `OldHistoryIT` has never run.
- Seen once, on a5a6928b: after a switch of sites, the old site's archive restored with no groups.
- The scrubber's commit moves the simulator's traces, and that suite has not run on it. The changelog must say that a node with a damaged `node/cluster` and no sound copy then ends with status 2.

## Slow classes that CI leaves out

These guard losses, wrong answers and crashes. Each ran once on a5a6928b, on two cores of a shared machine.

```
passed  1107 s  LostNewsIT
passed   991 s  NewerThanTheBackupIT
passed   575 s  CopiesBesideAnOutageIT
passed   511 s  RepairDuringMergeIT
passed   446 s  SeedlessNodeIT
passed   275 s  LateMountIT
passed   273 s  OldCopyIT
passed   254 s  FrozenLeaderIT
passed   235 s  RestoredClusterIT
passed   227 s  FailedRestartIT
passed   218 s  MirrorGapsIT
passed   193 s  ReadmittedDiskIT
passed   193 s  ClientOutOfMemoryIT
passed   185 s  ProducerOutOfMemoryIT
passed   180 s  KafkaQuotaIT
passed   178 s  ReplaceDisksInTurnIT
passed   176 s  StoppedFutureIT
passed   173 s  OversizedEntryTest
passed   165 s  TopicChurnIT
passed   152 s  SkewedBacklogsIT
passed   150 s  CloseDuringDrainIT
passed   143 s  SlowSliceLagIT
passed   140 s  HeldMapsIT
passed   130 s  FalseHealthIT
passed   124 s  WaitingAcrossAGapIT
passed   124 s  BridgeIT
passed   121 s  SoughtGroupOvertakenIT
passed   103 s  OversizedEntryIT
passed    96 s  WaitingSendsIT
passed    90 s  SplitsByHandIT
passed    88 s  TunnelBacklogIT
passed    88 s  MoreSmallFalseAnswersIT
passed    82 s  RejectingWorkerIT
passed    77 s  TwoMachinesIT
passed    76 s  SmallFalseAnswersIT
passed    73 s  FramesInMessagesIT
passed    69 s  TopicOwnerIT
passed    69 s  RecreatedLanesIT
passed    69 s  ManyTopicsOfProducersIT
passed    63 s  FalseLagIT
passed    62 s  CallsAfterAbortIT
passed    57 s  OutageOfAccountsIT
passed    57 s  ClosingClientIT
passed    47 s  VouchAfterSwapIT
passed    46 s  StartingProducerIT
passed    40 s  VouchForAStrangerIT
passed    38 s  SealedOutageIT
passed    28 s  DamagedWelcomeIT
passed    22 s  OutOfMemoryAtTheFirstMapIT
passed    17 s  SmallHeapIT
passed    17 s  FullDiskLogIT
passed    16 s  CloseFromAStageIT
passed    11 s  RefusedSkipIT
passed    10 s  RetriableForEverIT
```
