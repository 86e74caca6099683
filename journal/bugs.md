# Bugs, and how each was found

| What | How it was found | Now held by |
| --- | --- | --- |
| As first designed, a witness told a restarted replica its last *synced* entry. A leader could then commit a later one on the strength of an acknowledgement that the replica had forgotten, and the replica would vote for a log without it. | Spin, before the code was written. | `models/restart.pml`; `RestartTest.aTestimonyCoversWhatIsStillBeingSynced` |
| A leader with a slow disk never handed over. Its request to take over waited for that very disk, and each attempt was given up after 100 ms. | The first run of the guard's own test. | `GuardsTest.aLeadersSlowDiskDelaysNothingAndItHandsOver` |
| A replica knew only in memory that its disk had been empty or damaged. After one more restart its files looked sound, so an operator's word, or `trust-disk`, let it elect a log that lacked acknowledged entries. It now keeps a file named `loss` until it has caught up. | Reading the code, then a scripted test, which lost 20 entries. | `RestartTest.norAfterItHasCopiedALogAndRestarted`; `StoreTest.damageAmongCommittedEntriesIsRefilledAndCannotBeVouchedFor` |
| An unreplicated log with a damaged entry cut off everything after it, and served on. It now leaves the files alone, and does not serve. | Reading the code, then a scripted test, which lost 12 entries. | `StoreTest.aLoneReplicaDoesNotServePastDamage` |
| A replica stood for election, lost its disk, and stood again in the same term on a shorter log. A late vote for the first log elected the second. A vote now names the log that it is for. | Spin, with two restarts, once the model let two followers commit without the leader's disk as the code does. It takes 21 steps; 3,000 random runs had not found it. | `models/restart.pml`; `RestartTest.aVoteCountsOnlyForTheLogThatItWasGivenTo` |
| Without TLS, 1,500 clients that each sent part of a large frame, and 30 that never read, ran a node out of memory. Each connection was bounded, but not their sum. | Reading the code, then a test on real processes, which killed the node. | `BadInputIT.crowdsThatNeverFinishAFrameOrNeverReadHarmNobodyElse` |
| `cluster health` flapped: a follower was out of sync if it was 50 ms behind. It now has a second. | A fault test on a busy machine. | Nothing but that test, `FaultsIT.aNodeThatIsGoneForGoodIsReplaced`, and only by chance |
