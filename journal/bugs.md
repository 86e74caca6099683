# Bugs, and how each was found

| What | How it was found | Now held by |
| --- | --- | --- |
| As first designed, a witness told a restarted replica its last *synced* entry. A leader could then commit a later one on the strength of an acknowledgement that the replica had forgotten, and the replica would vote for a log without it. | Spin, before the code was written. | `models/restart.pml`; `RestartTest.aTestimonyCoversWhatIsStillBeingSynced` |
| A leader with a slow disk never handed over. Its request to take over waited for that very disk, and each attempt was given up after 100 ms. | The first run of the guard's own test. | `GuardsTest.aLeadersSlowDiskDelaysNothingAndItHandsOver` |
| A replica knew only in memory that its disk had been empty or damaged. After one more restart its files looked sound, so an operator's word, or `trust-disk`, let it elect a log that lacked acknowledged entries. It now keeps a file named `loss` until it has caught up. | Reading the code, then a scripted test, which lost 20 entries. | `RestartTest.norAfterItHasCopiedALogAndRestarted`; `StoreTest.damageAmongCommittedEntriesIsRefilledAndCannotBeVouchedFor` |
| An unreplicated log with a damaged entry cut off everything after it, and served on. It now leaves the files alone, and does not serve. | Reading the code, then a scripted test, which lost 12 entries. | `StoreTest.aLoneReplicaDoesNotServePastDamage` |
| A replica stood for election, lost its disk, and stood again in the same term on a shorter log. A late vote for the first log elected the second. A vote now names the log that it is for. | Spin, with two restarts, once the model let two followers commit without the leader's disk as the code does. It takes 21 steps; 3,000 random runs had not found it. | `models/restart.pml`; `RestartTest.aVoteCountsOnlyForTheRequestThatItAnswers` |
| Without TLS, 1,500 clients that each sent part of a large frame, and 30 that never read, ran a node out of memory. Each connection was bounded, but not their sum. | Reading the code, then a test on real processes, which killed the node. | `BadInputIT.crowdsThatNeverFinishAFrameOrNeverReadHarmNobodyElse` |
| `cluster health` flapped: a follower was out of sync if it was 50 ms behind. It now has a second. | A fault test on a busy machine. | Nothing but that test, `FaultsIT.aNodeThatIsGoneForGoodIsReplaced`, and only by chance |
| MicroRaft, restored from a checkpoint in the last tenth of its snapshot interval, then claimed entries that it never had. A follower that needed one stopped the leader. Default settings were open to it. | The log alone, 2 of 6,000 seeds. | `GuardsTest.aRestoredLeaderDoesNotOfferEntriesThatItNeverLoaded` |
| A restarted replica took its floor from a learner. If only the learner had the last entry, no voter could ever be elected. Learners now set no floor; and so that this is safe, one is promoted only with nothing uncommitted. | The log alone, 4 of 6,000 seeds. | `RegressionsTest.anEntryThatOnlyALearnerHasBarsNoCandidate`; `GuardsTest.aLearnerIsPromotedOnlyWithNothingUncommitted` |
| Replicas that restarted just after a removal waited for ever to hear from the removed one, which had been deleted. | The log alone, 1 of 6,000 seeds. | `RegressionsTest.nobodyWaitsForAWitnessThatTheDirectoryHasDropped` |
| MicroRaft learns no term from a refused trial vote. When the only electable log was terms behind, and the others withheld their votes from each other, nobody ever led. | The log alone, 4 of 20,000 seeds. | `RegressionsTest.theOnlyElectableLogLearnsTheTermFromATrialVote` |
| The cache remembered its last hit after dropping that entry, so a read began in memory and then stopped the node. | The whole system, 2 of 500 seeds. | `RegressionsTest.theCacheDoesNotOfferAnEntryThatItHasDropped` |
| A node judged its line to a peer by what it heard on the peer's line to it. With one of the two silently dead, a replica was cut off until the kernel gave up, after 15 minutes. | 16 of 200 seeds, once the simulated kernel was as patient as Linux. It had given up after 10 s, which hid this. | `RegressionsTest.aNodeRedialsAPeerThatItHearsButCannotReach` |
| A deposed leader's assignment, arriving after its successor's, made a worker report progress to the wrong node for ever. The lane never finished, and its children starved. | The whole system, 2 of 5,000 seeds. | `RegressionsTest.aDeposedLeadersLateAssignmentDoesNotDivertProgress` |
| A worker took up a grant that it had returned, if a new leader offered it again. The return could still be on its way, and would free the slice under a live lease. | Reasoning, from a seed whose own alarm was probably the checker's: it allowed the worker's clock a millisecond of slack. | `RegressionsTest.aReturnThatIsStillOnItsWayFreesNoLiveLease` |
| Each log applied retention by itself, so a child could expire before its parent. A new group then read a sub-key's old messages, a gap, and its new ones. Parents now expire first (`Expiry`). | The whole system, 14 of 6,000 seeds, once groups were made to start late. | `RegressionsTest.aChildDoesNotExpireBeforeItsParentInAnotherLog` |
| If a node was lost for good while a healthy replica was being moved, that log stayed at two copies for ever, and blocked other repairs. The leader would not remove the healthy one, and the controller would not change its mind. | The whole system, about 12 of 1,000 seeds, once nodes could be destroyed. | `RegressionsTest.aNodeThatIsLostInTheMiddleOfADrainIsReplaced` |
| A new log that lost a founder never formed. No node was ever ready again, and new topics were given lanes in it. Such a log now gets no lanes, and is founded afresh. | The same run, 8 seeds. | `RegressionsTest.aLogThatLosesAFounderBeforeItFormsIsFoundedAfresh` |
| A send doomed by an earlier failure was told so only when a lagging loop reached it, and a later send of its sub-key was stored meanwhile | `bench run workloads/faults-at-splits.yaml` on an overloaded machine: 2 gaps | `BufferedProducerTest` |
| `lane merge` failed if a lane that it had just moved was reserved in its new log but not yet open, as did a split right after `topic create`. The leader asked its copy of the directory, which lags. | The command-line test on a busy machine. | `RegressionsTest.aMergeWaitsForALaneThatIsReservedButNotYetOpen` |
| Thirty-two flooding connections of one principal saturated the loop and used up its socket buffers, because only each connection had a limit. | A test on real processes. | `SiegeIT.floodsOfRequestsAreCutOff` |
| The first fix for a node lost during a move took the outgoing voter back on stale news. If the leader had already removed it, the log never settled; and a newcomer that had already been promoted deleted its copy. | The whole system, 3 of 4,000 seeds. | `ReplacementTest` |
| A relaying producer whose two relays both fell silent never wrote again: each resend reset the timer that would have replaced them. | Reading the code, then a scripted test. | `RelayTest.aProducerWhoseRelaysAllFallSilentFindsOthers` |
| Among 100 brokers or more, an idle group never stopped moving slices: every leader chose the same lightest worker. | `braid sim scale`, which waited for it to settle and never returned. | `ScaleTest` (at 64 brokers) |
| The second fix let that newcomer be deleted while it was still a learner. Restarted voters then waited for it for ever. | The whole system, 1 of 5,000 seeds. | `CalledOffTest` |
| Once failed elections backed off, a replica kept quiet after every new term, even one whose candidate it had refused. A candidate that could not win then silenced the only one that could, for ever. | The whole system, about 4 of 1,800 seeds, minutes after the change. | `RegressionsTest.aCandidateThatCannotWinDoesNotSilenceOneThatCan` |
| A group created at the end could miss messages sent after its creation was answered, since each log marks "the end" only as it hears of the group. The controller now answers once the nodes have heard. | Acting out KAFKA-20030. | `LossTest.aGroupThatStartsAtTheEndReadsLaterChildrenFromTheirStart` |
| A retired lane claimed to have forgotten everything, so a fresh send that had first met a dead connection failed as "unknown". It now gives the log's real horizon, and is retired only once it remembers no producer. | Acting out KCL 511. | `DuplicateTest.aWorkerThatSleptThroughAParentsRetirementDoesNotReadItAgain` |
| MicroRaft's retry of a hand-over outlived it, and logged an error. That logger had been silenced; now the retry is dropped. Our first fix missed a leader that is deposed and re-elected in between. | A fault test on real processes; then the seeds. | Any error that MicroRaft logs now fails a simulated run, as `RegressionsTest.aNodeThatIsLostInTheMiddleOfADrainIsReplaced` does without the guard. Only `SeedsTest` can meet the re-election |
| A producer that sent before its first welcome never set its clock by the cluster's. If that clock was minutes slow, its first send to a log, caught by a failover, failed as "unknown". | `BriefTest` went red when an unrelated change shifted its timing. | `BriefTest.aKill` |
| A producer that a lane had forgotten could get a second copy in, if a straggler with a lower number but a later stamp came first and made it known again. An old stamp is now refused from anyone. | A property test. | `SequencesTest.aStragglerWithALaterStampDoesNotOpenTheWayForASecondCopy` |
| Chance, a burst or a step was taken for a ramp, and a ramp is planned for at eight times its load. Under a square wave, children at a quarter of their capacity split and merged without end. | Scripted loads in the simulator: 70 seals in six cycles. | `MergingTest.aLoadThatComesAndGoesQuicklyKeepsItsLanes`, `SplittingTest.shortBursts…` |
| A slow lane was cut by its last 512 messages, most from before the flood: the lane-mates into ten, the hot key into two. The hot key was also held back too late. | The same, with workers that take 1 ms. | `SplittingTest.aCliffOfFiveTimes…` |
| Lane-mates that had left the home log went back only when idle, so a starting lane with real traffic never became whole again. | The same. | `MergingTest.quietChildrenMergeBack…` |
| Under retention by size, one empty lane kept itself and all its descendants in the directory until the age limit. | The same. | `MergingTest.lineageIsRetiredBySize…` |
| A restarted node was ready before workers had dialled it again, so a rolling restart handed it a lead and stalled delivery for 330 ms. | The same. | `NodesTest.aRollingRestartStallsNobody` |
| A wave that came and went was taken for a burst that makes up for a stall, so its lanes looked quiet, merged and split again. | A square wave, among the prior-art tests. | `StormTest.aSquareWaveDoesNotFlapAndThenMergesBack` |
| When its deadline cut a call's last attempt short, the error said "no answer" and hid the real reason, such as a bad certificate. | CI on a busy machine. | `CredentialsIT.oneCommandMakesCredentialsThatAClusterHonours`, by chance only |
| Parts of a hot key that a small sample happened to miss were taken for lane-mates, and stayed with the parent's worker: four on one. | `SplittingTest` on other seeds. | `CutsTest.partsOfAHotKeyThatTheSampleMissed…` |
| The first fix for a group that starts at the end answered after a second, whoever had heard. A log that heard later skipped what was sent meanwhile. The answer now waits until every log has committed the group, or else is "unavailable". | Reading the code, then a scripted test. | `GroupStartTest.aGroupAtTheEndIsOwed…`, `withALogDown…` |
| A seek, or a delete and re-create, gave out slices while the old group's leases ran, so two workers were in one range. A log that had not heard also fed the old group a child while the new one read its parent. The controller now says when the old leases have ended (`Adoptions`). | Reading the code, then scripted tests. The simulator had seen the overlap, and its checker had been told to excuse it. | `GroupStartTest.aGroupThatStartsAgain…`, `aSeekWaitsForALog…` |
| A read from disk took an intact record in the wrong place for the right one, if it had the same sub-key and length. The index now holds each record's checksum: 4 more bytes a message. | Reading the code, then a test. | `ScanTest` |
| A slow lane at 160% had too few messages to be sure of its rate until its lane-mates had waited 50 to 70 ms. A sudden backlog of 15 ms is now believed too. | `SplittingTest`, on 6 of 8 other seeds. | `SplittingTest.aRunawaySubKeyIsIsolated…`, with `-Dbraid.seed=5` |
| A leader's account of its voters, from the middle of a replacement, arrived after its later one. The controller took the new voter for removed and had its copy deleted; with one more restart the log stopped. Accounts now carry the entry at which the members last changed. | The whole system, 1 of 20,000 seeds. | `ReplacementTest.anAccountThatIsOvertakenDoesNotUnseatTheNewcomer` |
| A founder of a log that had been founded afresh restarted with an older directory, and copied the first attempt from a node that had come back. The log never formed, and no node was ready again. Such a directory now directs nothing. | The whole system, 2 of 30,000 seeds. | `RefoundingTest` |
| Relaying producers resent everything that took over 20 ms, which overloaded a busy cluster. | `tallyway-tenth`, relayed, on separate machines. | Nothing yet; see [scale.md](scale.md) |
| A split doubled its children up on the few logs that answered within 10 ms, which a first connection cannot. | `tallyway-tenth` on separate machines. | Nothing yet; see [scale.md](scale.md) |
| 256 idle strangers filled the HTTP port, and kept probes and Prometheus out. | Reading the code. | `CrowdTest` |
| After `cluster up --dir D`, `cluster down` said that it had stopped another cluster and left this one running; and `braid credentials` quietly made a second authority. | Following the instructions as a new user. | `CredentialsIT.laterCommandsFollowAClusterThatIsKeptElsewhere` |
| A leader on a slow or lossy network never gave way ([failover.md](failover.md)). | The audit, on separate machines. | `SlowNetworkTest.itsLeaderGivesWayUntilItIsMended` |
| A loop that stalled took its own disk for slow, and handed over. | A test of something else: that stalls are not taken for a slow network. | `SlowNetworkTest.aNodeThatKeepsStalling…` |
| A leader stepped down whenever both followers' disks stalled for 700 ms. | The same, once another change shifted its timing. | `SlowNetworkTest.aStallOfEveryDiskElectsNobody` |
| A deaf leader's keys waited out two timeouts, up to 1.47 s of the 1.5 allowed. | A hunt for long waits in the simulator. | `NodesTest.aDeafLeaderIsReplacedSoonAfterItStepsDown` |
| A follower's page could reach a worker before the news of its slice. The worker dropped it, and the slice waited a second. | Reading the code. | No test of its own |
| A slice with a very slow worker was judged by the typical worker's pace, and so was not helped. | A scripted test. | `SweepTest.aSlowWorkerIsLeftBehindAndThenHelped` |
| A crowd of TLS clients began every handshake at once, timed out together and began again. On two cores none of 12,000 got in. | `mvn verify` on two cores. | `SiegeIT`, on two cores; `TlsNetworkTest`; `HandshakeThreadTest`; see [security.md](security.md) |
| Retries after one stall kept a cluster electing until its load stopped. | A run of 100 brokers. | `OverloadTest`; see [overload.md](overload.md) |
| A full broker's log reported a sixth of its load, and kept its lanes. | A run of 30 brokers, then a scripted test. | `SpreadingTest.aLaneFarBelowItsLimitLeavesABrokerThatCannotKeepUp` |
| A warm lane's chance lulls added up, and hid the start of a flood. | A scripted test, once another change shifted its timing. | `SplittingTest.aWarmLaneThatJumpsPastItsWorkerSparesTheLaneMates` |
| A pack that had just rejoined parted again, for the idleness that rejoining caused. | The same. | `SweepTest.slicesThatAHiccupPartedShareReadsAgain`. With `braid.seed` 2 or 4 it still fails, as it did before |
| Three cold calls of a handler passed for its cost, and 37 quiet lanes split into 1,200 ([noticing.md](noticing.md)). | A profile of `flash-sale`. | `SplittingTest.workersThatAreSlowOnlyWhileColdCauseNoSeal` |
| A flood in one lane put up to 12 MB ahead of every other lane of its log, and ahead of its own seal. | A collapse of `flash-sale`, where seals took 900 ms. | `CrowdingTest.aQuietLaneOvertakesAFloodInItsLog` |
| After one hiccup of its relay, a producer went round by another that was cut off, blamed the first for that, and so stayed on the detour: writes of 0.7 to 1.6 s for as long as the fault lasted. | The audit, on separate machines. | `RelayTest.aHiccupOfItsRelayDoesNotKeepAProducerOnADetourThatIsCutOff` |
| A node crashed in a sale: a sort of 32 feeds or more read a figure that follows the clock, and it changed midway. With another node already gone, two logs stopped. Nothing was lost. The simulator's clock stands still within a task, so no seed could find it. Now a node's does too ([clocks.md](clocks.md)). | The audit, on separate machines. | `NetworkTest.aNodesClockStandsStill…` |
| A send that left before the producer's first welcome was stamped by the producer's own clock. If that was slow and the answer was lost, it ended as "unknown". | Seed 6058 of 100,000. | `WrongClocksTest.aSlowProducer…` |
| A leader whose clock was an hour ahead forgot every producer at once, so each send that was in doubt from its election ended as "unknown" ([clocks.md](clocks.md)). | Seed 94215 of 100,000. | `WrongClocksTest`, three cases |
| Light lanes that together filled every entry starved a heavy one for as long as they kept it up: 6.4 s in a test of 6. Deferred appends are now owed a quarter of each entry, and it waits 0.44 s. | Reading the code, then a scripted test. | `CrowdingTest.aHeavyLaneGetsItsShare…` |
| After an hour of chaos the runner hung as it stopped its processes. Most likely it was waiting on the ID of a node that had ended long before, and that another had since been given. | The second hour of chaos. | No test |
| The runner's `isolate` and `one-way` spared relays' connections into the victim, since only an expedited connection counted as a peer's. | Reading the code. | `ImpairmentsTest.aCutSilencesPeersAndSparesClients` |
| A cluster could take the port of another's node while that was down. `Ports` now binds the UDP port of the same number, which the kernel frees however the process ends; a lock file would need a shared folder. | CI failed beside a chaos run. | `PortsTest` |
| The runner reported every message lost to a late group whose workers joined during an outage of over 30 s, and gave up. A producer's successor, and `splitting_from_s`, gave up likewise. | A workload that kills `all` for 40 s. | `ProducerPoolTest`; for the rest, only a run with an outage of 66 s |
| The runner took a group named like its own rereading group for a loss, refused YAML aliases, passed over a second document and a fault due after the drain, took two brokers' disks for two copies, and mixed the histories of several runs. | Odd but legal workloads. | `WorkloadFileTest`, for the first three |
| Kafka's producers dropped their maps when every broker was down, so the runner failed their sends at once: unfair to Kafka. | A one-broker workload with a kill. | No test; that run |
| A lossy leader kept the lead whenever a sale had just begun, on it or on a peer ([failover.md](failover.md)). | The audit, then its echoes logged on separate machines. | `SlowNetworkTest.aLossyLeader…`, two cases |
| A producer whose sends had failed during a partition kept its connection, and stalled on it when the log was handed back. | The audit, on separate machines. | `HandBackTest` |
| A broker that was filled by many small lanes shed none, and detours through every relay deposed its leaders in turn ([relief.md](relief.md)). | The run at full size. | `ReliefTest` |
| A relay that was cut off from its peers answered `Busy`, and so kept its producers for over a second. | The runner, once it cut relays' connections too. | `LostRelaysTest` |
| Every producer probed a replica that had no leader twice in each round. | `OverloadTest`, once its story changed; other seeds failed already. | `OverloadTest.producersDoNotPester…` |
| Every report from a backlog's worker had the leader plan the whole sweep again, and appends waited a second behind them ([backlogs.md](backlogs.md)). | A profile of the leader's loop, with latency by log. | No test, since computing is free in the simulator; `slow-drain` |
| The balancer moved a backlog's slice to a worker that was only waiting for it, and gave late helpers to the slices just cut. Each cost about three scans. | `SweepTest` with other seeds. | `SweepTest`, with seeds 2 and 3 |
| Nodes that stalled together blamed each other, and held elections. | A scripted test, once the commit pace shifted its timing. | `SlowNetworkTest.aStallOfEveryNodeElectsNobody` |
| A new node was given lanes while its code was cold, and removing a replica stalled the disk: 79 and 128 ms ([failover.md](failover.md)). | Planned changes under load, on real processes. | `NodesTest.aNewNodeIsGivenNoLanes…`; the removal's pace has no test |
| Voters started a new election if their candidate was slow, as a node is that has never led. | A rolling restart on real processes. | `HandBackTest.aWinnerThatIsSlow…` |
| A leader that could not send to one dead worker stopped reading its backlog for the others, for 200 ms ([backlogs.md](backlogs.md)). | `SweepTest` with other seeds. | `SweepTest.deathsCost…`, with seed 3 |
| A pack parted because two workers had each reported one idle moment, and read its backlog twice. | `SweepTest` with other seeds. | `SweepTest.workersThatAllStall…`, with seed 7 |
| A leader that began its term with a backlog took every commit over 10 ms for a slowed one, and kept its reads at their slowest. | `ThrottleTest` with other seeds. | `ThrottleTest`, with seed 7 |
| While one send was unanswered, a producer kept every later one in memory, saved or not. With one log down for a minute, the heap would fill with what the other logs had saved. | Reading the code. | `ProducerOutageTest.aSavedSendIsLetGo…` |
| Each send that failed searched all those waiting for the loop. When a full buffer timed out and was refilled, that held the shared loop: over 20 s, in the test. | Reading the code. | `ProducerOutageTest.aFullBufferFails…` |
| A callback that sent into a full buffer blocked the thread that would have emptied it; `flush`, `stats` or an admin's call there never returned. A deadline of `Long.MAX_VALUE` overflowed. | Reading the code. | `MisuseTest` |
| Commits that were late for any reason held a backlog to one read at a time, and one stall left its leader to read alone for 5 s ([backlogs.md](backlogs.md)). | One slow run of `slow-drain`, then scripted tests. | `DrainPaceTest` |
| A leader with a slow disk handed over to a follower whose disk was as slow. | `ThrottleTest` with other seeds. | `GuardsTest.aLeaderKeepsTheLeadWhenEveryDiskIsAsSlow` |
| After a seek to a time, up to a segment of older messages counted as lag until a worker ran. | Known from use. | `LagTest` |
| Workers that joined could wait over 5 s for their share, and evening out took the turns of moves that relieve a strained worker. | `WorkersTest` with other seeds. | `WorkersTest`, with seeds 14 and 19 |
| After a torn write, recovery read the whole of the last segment into one array. With `segment-bytes` near the size of the heap, the node could not have restarted. Sizes near 2 GiB, which overflow a segment's offsets, were accepted. | Reading the code. | `StoreTest.aTornTailIsJudged…`, `aSegmentTooLarge…` |
| A send made in the few microseconds between an earlier one's failure and its report was stored, after a gap in its sub-key. | Reading the code. | `BufferedProducerTest.noSendThatIsMadeBefore…` |
| A lane's chance lulls ran up a debt that hid the first 100 ms of a sale, and a quick split cut by messages from before it ([noticing.md](noticing.md#whose-messages-are-they)). | The audit; then its load, in the simulator. | `RepeatedSalesTest` |
| A producer whose stamps were older than its lane's memory could not use a `Moved`, and waited for a refusal that the `Moved` had replaced. After 2 s a send that was never written failed as "unknown". | Reading the code. | `MovedTest.aProducerWhoseClock…` |
| A key's second sale went unnoticed until every producer had been turned away from the first one's lanes; and so did a sale in a lane under 750 ms old ([noticing.md](noticing.md#whose-messages-are-they)). | The audit's history. | `RepeatedSalesTest.aSecondSale…`, `aSaleIsNoticedInALane…` |
| Where every broker was slow, as on a starved host, logs with uneven loads split lanes towards one another ([relief.md](relief.md#when-every-broker-is-slow)). | `PageTest` on a starved host; then the nodes' logs. | `ReliefTest.nothingMovesWhenEveryBrokerIsAsSlow` |
| A founder of a log that had been founded afresh asked back any peer that inquired. A replica left from the first attempt testified, and the log never formed ([idleness.md](idleness.md)). | Seed 601. | `RefoundingTest.aReplicaLeftFromTheFirstAttempt…` |
| A slow disk that lost power was taken for a damaged one. With another replica gone, nobody could vouch for it, and the log stopped for ever ([holes.md](holes.md)). | Seed 75009 of 100,000. | `PowerCutTest.aSlowDiskThatLosesPower…` |
| `sim scale` gave a split a negative cost. It compared two seconds, and what an idle controller sends repeats every two. | [Running the docs' commands](fresh-machine.md). | Nothing |
| After an outage, a few producers with long backlogs took seconds to widen their windows, while every node rehearsed and took its logs back ([cold-nodes.md](cold-nodes.md)). | The hour of chaos; then that one fault, cut out. | `WindowTest`, `SpareCoresTest`, `HandBackTest.aNodeGetsNoLog…` |
| Resending from the failure callback reversed an order, and a `send` that was blocked on a full buffer was stored after a gap ([failed-sends.md](failed-sends.md)). | Following the guarantees' own advice. | `FailedSendsOrderTest`, `ThreadedProducerSeedsTest` |
| One node that restarted 25 hours ahead deleted a day's messages from every replica, and its time spread to child lanes ([log-time.md](log-time.md)). | A review, with a script. | `WrongClocksTest.aClockThat…DeletesNothing` |
| After a seek to a time, a group skipped new messages that a slow clock had stamped. | A review, with a script. | `SlowClockSeekTest` |
| One append stamped in the far future kept its lane, and so all its descendants, from being retired. | A review, with a script. | `FutureStampTest` |
| A log that was cut off from the controller trimmed in spite of a new group or a longer retention, both of which had been answered. | A review, with a script. | `UnheardGroupTest` |
| Writes and deliveries waited out a whole cut between clients and a leader, or between a producer's relays and the leader ([unusable-nodes.md](unusable-nodes.md)). | Gray failures on real processes. | `GrayFailuresTest` |
| One node's refusal ended a producer or a worker for good, and so did the replacement of every node that it knew. | Scripted tests. | `StrandedProducerTest`, `OneNodeDeniesIT`, `NewAddressesIT` |
| A producer resent what its connection still held, and so kept a link full that had 40% to spare. | A scripted test. | `NarrowUplinkTest` |
| A clone of a producer had its sends acknowledged as duplicates of the original's, and they were never stored ([cloned-producers.md](cloned-producers.md)). | Reading the code, then a scripted test. | `ClonedProducerTest` |
| Two nodes that started without their volumes accepted each other's testimony, and reopened a log from one stale copy: 217 of 1,999 acknowledged messages were lost ([lost-and-full-disks.md](lost-and-full-disks.md)). | Review. | `UnmountedDisksTest`, `RestartTest.twoEmptyDisks…`, `restart.pml` |
| A wiped replica lowered its election floor when the peer that had set it was wiped too. | Looking for more of the same class. | `RestartTest.aWipedReplicaDoesNotLower…` |
| A read error in the open segment passed for a torn tail, so the replica could be vouched for. | Review. | `BadSectorTest` |
| `vouch` did nothing once the restart check was over, so an uncommitted entry on a dead leader blocked every election. | Review. | `LateVouchTest` |
| Followers and refills ignored the disk reserve. With two disks at zero, a log could not commit the delete that would have freed them. | Review. | `DiskFillTest` |
| After a failed fsync, a restart read unwritten pages from the page cache and took them for durable. | Reading; reproduced once the simulated disk behaved as Linux does. | `StoreTest.whatAFailedSyncLeft…`, `FileDiskTest.aSettledFile…` |
| Recovery read all that followed a damaged entry into one array. | Reading. | `StoreTest.damageAtTheStart…` |
| A refill kept expired segments, and those of its earlier attempts, until it was complete, and so could need twice the space. | Reading. | `StoreTest.aRefillFirstDeletes…` |
| A vote could elect a candidate that had since been wiped and stood again in the same term, after the voter had been wiped too. A vote now echoes a nonce. | Spin, once two disks could be emptied. | `restart.pml`, `RestartTest.aVoteCountsOnlyFor…` |
| A replaced node came back, and both disks voted: two leaders, and 20 of 20 acknowledged messages lost. A new cluster joined an old one that dialled it ([fencing.md](fencing.md#disks)). | Review. | `SameIdTest`, `TwinsTest` |
| A producer that started just after a delete and re-create got the old topic's map, and its acknowledged message was dropped. A deleted parent counted as finished ([fencing.md](fencing.md#maps)). | Review. | `RecreatedTopicTest`, `DeletedTopicTest` |
| A command's late first attempt ran after its retry was answered ([fencing.md](fencing.md#commands)). | Review. | `LateCommandTest` |
| Producers and workers of a destroyed cluster worked on in the next one at its addresses. | Review. | `SameIdTest.clientsThatOutlive…` |
| The controller added to an immutable list, and stopped, if a node was lost while the cluster waited for its founders. | Review. | `SlowFoundingTest` |
| An expired certificate worked on by resuming its TLS session, and `braid-node-exporter` passed for a node. Refusals named hidden topics, and revoked clients kept their idle connections. | Review. | `AccessGapsIT` |
| A password with no colon took quadratic time on the HTTP port's one thread. | Review. | `SlowPasswordIT` |
| One worker whose handler threw on everything looked idle, so it kept its slices and was given more. Once one of its lanes split, nobody read the children ([poison.md](poison.md)). | A review, with a handler that had lost its database. | `BrokenWorkerTest` |
| One poison message stopped its slice, unseen; and after an automatic split, its whole lane ([poison.md](poison.md)). | The same review. | `PoisonTest` |
| A replacement passed through two voters, and losing either stopped the log for good ([membership.md](membership.md)). | Review. | `TwoVotersTest`, `MembershipTest`, `DrainStepsTest`, `membership.pml` |
| A node that was chosen twice for a repair deleted the voter that it had gained the first time. | Review. | `ChosenAgainTest`, `MembershipTest.aReplicaThatTheDirectoryDrops…` |
| In the new order of steps, a learner that was ahead of every voter could block all elections. | Spin. | `MembershipTest.aLearnerNeverRunsAhead…` |
| Elections during a refill filled MicroRaft's ring, and it swallowed the exception. | Review. | `RingTest`, `EndlessElectionsTest` |
| Lowering `tail-entries` crash-looped a node. It is no longer a setting. | Reading; then reproduced. | Nothing |
| A node that could not be dialled counted as up, and blocked readiness, seeks and repairs ([reachability.md](reachability.md)). | Review. | `UnreachableNodeTest` |
| A cut between two leaders left a sealed range with no open lane. | Review. | `UnopenedChildTest`, `BridgeTest` |
| Logs with no leader could hold every repair slot. | Reading; then reproduced. | `PlacementTest` |
| After a pause, a worker on a narrow link never caught up: leases expired behind queued pages, which were then sent again ([narrow-links.md](narrow-links.md)). | A scripted test. | `SlowWorkerLinkTest` |
| The controller stopped for good when its log needed a disk that it had yet to admit ([fencing.md](fencing.md#disks)). | 4 of 6,000 swarm seeds. | `SameIdTest.theControllerReopens…` |
| Each trim closed a segment, which later caused a trim, and every run was on the heap and in every checkpoint. A checkpoint went as one frame ([compaction.md](compaction.md)). | Review. | `LongRunTest`, `ManySegmentsTest`, `CheckpointGrowthIT`, `StoreTest.aCheckpointLarger…` |
| One retained message kept every other topic's bytes in its segment, even a deleted topic's. | Review. | `LongRunTest`, `CompactionTest` |
| If the lead changed just after a trim or a delete, its files stayed until some later segment closed. | `DiskFillTest`, where full leaders hand over. | `DiskFillTest.aFullCluster…` |
| A delete that had timed out arrived after its topic was deleted and created again, and deleted the new one. Commands about one topic now run in ticket order (`CommandOrder`). | 2 of 22,500 swarm seeds. | `LateCommandTest.aDeleteThatTimedOutSparesTheTopicThatReplacedIt` |
| A group behind a long lineage made the gate quadratic, and stalled other topics ([age.md](age.md)). | A review, on real processes. | `LongLineageTest`, `IdleGroupIT` |
| One slow group blocked merges until splitting was switched off for a healthy one. | A review, with a script. | `LaggingGroupTest` |
| Short-lived producers filled every node's heap with deduplication state. | A review, on real processes. | `QuotaTest`, `ManyProducersIT` |
| A merge's seal was stored once for each parent, so a node could not restart after a wide one. | A review, on real processes. | `WideMergeTest`, `WideMergeIT` |
| A broken worker with concurrent calls never returned a recalled slice, since its retries overlapped; and with slow, failing batches it took 35 s to report a failure ([poison.md](poison.md)). | `PostgresLedgerIT` was slow; then a script with its timings. | `BrokenWorkerTest.oneWhoseBatchesFailSlowly…` |
| With compaction, a full follower that lacked only trims, and no checkpoint, never freed its disk. Nor could one whose open segment was what filled it. | Seed 3413. | `CompactionTest.aFullFollowerDrops…`, `aFullFollowerReplaces…` |
| Two deleted replicas cleared a disk restored from a backup, and a fenced disk cleared a wiped one. Each lost 20 of 20 acknowledged messages ([review-logs.md](review-logs.md)). | Review. | `StaleWitnessTest` |
| A leader of four voters that heard only one led on, and committed nothing. | Review. | `MembershipTest.aLeaderOfFourVoters…` |
| A repair waited for ever on a new replica that was full or cut off, or on a leader that the controller could not hear. No node of a full cluster could be drained. | Review. | `StalledRepairTest` |
| With no fault, a slow call's message ran on several workers at once: a recalled slice lost its lease after 2 s. A seek did the same ([handlers.md](handlers.md)). | A review, on real processes; then seeds with slow calls. | `HandlerCallsTest`, `PlantedBugsTest` |
| An `Error` in the handler ended every worker in turn, and cancelling `stopped()` left one that kept its slices. | A review, on real processes. | `WorkerEndsIT` |
| In a lane with under one message a step, the burst filter's debt was never repaid, and hid the start of a flood ([slices.md](slices.md)). | `SlowHandlersTest` did not improve with a new detector. | `SlowHandlersTest` |
| With compaction, a full follower that lacked only trims, and no checkpoint, never freed its disk. Nor could one whose open segment was what filled it. | 4 of 52,500 swarm seeds. | `DiskFillTest.aFullFollowerThatHas…`; `CompactionTest.aFullFollowerDrops…`, `aFullFollowerReplaces…` |
| A group's policy dead-lettered a message for a timeout, if it had thrown earlier on another worker. | 1 of 22,500 swarm seeds. | `PoisonTest.aPolicyDeadLettersNothingForATimeout` |
| A worker's report of a failure in another lane parked that sub-key there, and stopped the lane's leader ([review-groups.md](review-groups.md)). | Review. | `FalseFailureTest` |
| A worker whose calls all hung kept its other slices for good. A batch that timed out was never taken apart. A call that timed out in an executor's queue was still made. | Review. | `HungCallsTest`, `InboxTest` |
| A run of failing sub-keys stopped a slice, unreported or with nothing dead-lettered. In a busy lane, isolated slices never rejoined, and then released sub-keys were never replayed. | Review. | `ManyPoisonsTest` |
| A learner's answers counted towards a leader's quorum check. A controller that could commit nothing went on answering heartbeats, so nobody promised the new disk that its log needed. | 23 of 100,000 swarm seeds. | `MembershipTest.aLeaderThatHearsOnlyItsLearnerStepsDown` |
| A learner that the controller had given up on deleted itself, though its promotion was in the leader's log. With one voter lost for good, nobody could get three of four votes. | 2 of 100,000 swarm seeds. | `MembershipTest.aReplicaThatTheDirectoryDropsIsKeptUntil…` |
| A flooded leader took its full network for a faulty one. The jam is noticed 500 ms late, and by then it had hidden the rise in arrivals that excuses it. | CI; then 2 of 5 seeds. | `ReliefTest.aFloodThatTriesEveryRelayDoesNotDeposeItsLeader` |
| A request to freeze lanes that came twice, directly and through a third node, called off its own merge, at every attempt. | 1 of 100,000 swarm seeds. | No script yet: that seed passed with only this fix. |
| A group that was created again some seconds after its delete got a sub-key that was still in the old group's call. A failure beside a slow call stopped the whole slice. | Review. | `HungCallsTest` |
| Large poison messages filled a worker's buffer, and it handled nothing else. A worker whose executor rejected every call kept its slices. | Review. | `FullBufferTest`, `HandlerIT` |
| Values that end in their own CRC-32C all looked alike: a clone's was acknowledged unstored, and a new one passed for a failed one's retry ([review-writes.md](review-writes.md)). | A review. | `ClonedProducerTest`, `FailedSendsOrderTest` |
| A paused sub-key forgot the second of two equal refused messages, and one with half a surrogate pair was never paused. | A review. | `FailedSendsOrderTest` |
| Tunnels did not count against `max-connections`. | A review. | `TunnelLimitTest` |
| A replica whose refill did not fit kept, for ever, the deleted messages that took up the room: if its disk was not quite full, or its peers had merged past its last segment ([review-storage.md](review-storage.md)). | A review. | `TightDiskTest.aReturningNode…`, `aFullNodeCatchesUp…` |
| Rewrites of several replicas at once, or a fetch of a peer's segment, filled the disk. The blocked write then held up every delete. | A review. | `TightDiskTest.replicasThatShare…`, `aFullFollowerFetches…` |
| A connection between two nodes was replaced only after 2 s of unanswered frames, and any pause of 2 s started that count again. So a dead letter, which is retried every 3 s, was sent into a dead connection for ever. Only one pause is excused now. | The whole system, 1 of 100,000 seeds. | `DeadLetterTest.aConnectionThatDiesSilentlyBetweenTheTwoLeadersIsReplaced` |
| A learner was promoted before it had deleted its loss marker, and lost power. With one voter gone for good, the promotion needed its vote, and nobody could vouch for it. A leader now promotes only a learner that says the marker is gone. | 1 of 100,000 swarm seeds. | `MembershipTest.aLearnerThatRestartsJustAfterCatchingUp…` |
| A learner was promoted before it had deleted its loss marker, and lost power. With one voter gone for good, the promotion needed its vote, and nobody could vouch for it. A leader now promotes only a learner that says the marker is gone. | 1 of 100,000 swarm seeds. | `MembershipTest.aLearnerIsNotPromotedWhileItsDiskCountsAsEmpty` |
| A new leader took messages until its first tick, even if its only follower was full. Each election could spend more of that follower's reserve: 1.2 MB in the seed. | 1 of 100,000 swarm seeds. | `RegressionsTest.aNewLeaderWhoseOnlyFollowerIsFull…` |
| A learner whose addition was truncated waited for a removal that would never be written, and kept its node unready. A later leader's report now proves that the addition cannot commit. | Review. | `MembershipTest.aLearnerWhoseAdditionWasTruncatedIsDeleted` |
