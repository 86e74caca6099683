# Round three: correctness only

Each bug has [a page](bugs), with what its fix cost. This page holds what belongs to no one bug.

## The first session

**The check** (`check/run`) broke 13 of 33 promises on the code of c79de7e, all for known bugs or stalls of the machine. `readmit` lost messages, and `frozen` stopped a group.
After the fixes, `readmit`, `members`, `requests`, `compaction` and `stragglers` broke nothing, and `frozen` and `mounts` missed only the 50 ms. Those runs were on commits in between.
The five timetables `deletes`, `media`, `letters`, `moves` and `turns` are new, and ran only on starved cores. They lost nothing, and their times say nothing.

**What changed for users.** The protocol is version 2, and a client or node of version 1 is refused by name. A failed send is retried with `Producer.resend`.
Folders of c79de7e open, as a tester's three soaks showed, but that version cannot read them afterwards. [One sale](bugs/sealed-backlog.md) was timed.

**Not shown.** Most fixes count as having failed their tests before because those were marked, and were not reverted. The testers only read about a third of the fixes.
Nobody has attacked the fixes of the testers' own later finds. No more than CI's 3,000 seeds have run on all the fixes together.

### Leads that nobody has reproduced

- *Refuted:* that `Recalls.onReturn` must check the group. It acts only for the worker that holds the grant, whose ID `CheckedPass.judgeStatus` has had proved; and it commits nothing.
- *Refuted:* that `consume --idle` must not end with 0 in an outage. It promises only that nothing came; its help now says so.

Refuted: `Peers.onHeard` takes a `machine` only from the address that it sends to, since cd1378b1 (`ClonedDiskTest.aCopyOnTheLeadersMachine…`).

### Tests that depend on their seed

These failed on some commit in between, and passed again with no change of their own, because the traces had moved: `LateFixesTest`, `RetiredLanesTest`'s control, `RepeatedSalesTest.smallSales…`,
`CompactionTest.aFullFollowerCompacts…`, and cases of `SplittingTest` and `SlowNetworkTest`. `CrowdTest` and `SiegeIT` each failed once on starved cores. None was traced.
[What has been found since](test-changes.md#tests-that-depended-on-their-seed).
