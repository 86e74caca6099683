# Prior art: splitting a shard by lineage

**The problem.** One merchant floods one partition, and every merchant who shares it waits. On Kafka we
measured that wait at [65 s](trials/kafka/RESULTS.md). Before designing a cure, we read how nine other
systems reshard, and what went wrong for them.

This is a reading, not a trial: we ran none of these systems for it. Defaults are those of the linked
version, and the AWS guides date from 2023 or earlier. Northguard is known only at second hand.

## What exists

| System | Splits | By default, after | Splits one key? | A retry across the split |
| --- | --- | --- | --- | --- |
| Kinesis | a hash range, [in two][k-reshard] | [up to 15 min][k-mode] | [no][k-mode] | [may be stored twice][k-dup] |
| DynamoDB Streams | a shard, [into one or more][d-streams] | not found | the table can, [by sort key][d-key] | no outside producers |
| Spanner change streams | [a key range][s-doc] | not found | not confirmed | no outside producers |
| Pravega | a segment, [N equal ways][p-task] | [a 2-min average][p-proc], then a [10-min cooldown][p-conf] | no | [settled with the sealed segment][p-append] |
| YDB topics | a partition, [at the middle of its load][y-auto] | [300 s][y-proto] | [no][y-auto] | [the child asks the parent for one counter][y-choose] |
| Pulsar 5 | a hash range, [at its midpoint][pip468] | [a 60 s average; one split a minute][pip483] | [no][pip483] | we saw no state carried over |
| Northguard | a range, [into two buddies][pip460] | not found | no | not found |
| Alibaba SLS | [an MD5 range][sls] | [5 min][sls-auto] | only without order | not found |
| HStreamDB | [nothing: the code has no caller][hs] | | no | |
| Kafka | nothing: new partitions [remap keys][kafka-exp] | an operator | no | |

None of these brokers documents an ordered split of one key by a sub-key, and the quickest waits a minute
between splits. By our arithmetic, Pulsar's defaults need 31 minutes to spread 250,000 messages a second.
A flash sale is over by then: Alibaba's 2020 peak is [reported](https://www.besthub.dev/articles/how-alibaba-s-cloud-native-architecture-powered-580k-orders-per-second-on-2020-double-11-1dec415d66e4)
at 26 s after midnight, and Shopify's sales are [mostly unscheduled](https://www.slideshare.net/slideshow/shopify-flash-sales-with-apache-kafka/79537583).

## What we took

- **Two levels of key**, from DynamoDB. It [cannot spread a rising sort key][d-key], and order IDs rise, so we hash both.
- **Many lanes in one replicated log**, from [Pravega's containers][p-store]. Opening a lane then needs no election.
- **Children first, then the seal**, from [Pravega][p-ctl] and [Pulsar][pip468]; and **the seal names the children**, from [Spanner][s-doc].
- **Settle a doubtful write with the sealed parent**, from [Pravega][p-out]. Only what it lacks goes to the children.
- **The refusal carries the way forward**, from [KIP-951][kip951], which [cut p99.9 from 1,675 to 215 ms][kip951-b] when leaders moved.
- **Split eagerly, merge reluctantly**, from [Pulsar][pip483], whose thresholds are ten times apart.

## What we left, and why

| Idea | Why not |
| --- | --- |
| Ask the controller for successors ([Pravega][p-writer]) | 20,000 producers would ask at once. At [Kinesis's quota][k-quota] that takes 200 s. |
| One highest sequence number a producer ([YDB][y-doc]) | It works because a producer has one partition. Ours write to every child, and a merge would take a resent older message for saved. |
| Poll until the parent is drained ([KCL, 10 s][kcl-coord]; [Pulsar, 2 s to 15 min][pl-sub]) | The poll alone is far over our 50 ms. |
| One reader for a parent's backlog (Kinesis, Pravega) | Five million messages take one worker 100 s, while the children gain 25 million. |
| Buckets fixed when a segment is made ([PIP-486][pip486]) | It cannot help a backlog that is already written. We cut slices when reading. |
| Shared subscriptions ([KIP-932][kip932]) | They [give up order][share]. |

## 27 reported bugs, as test cases

Each happened to someone else. "Report" marks one whose cause we did not see confirmed. Each is acted out in
[the simulator](../testing/sim/src/test/java/dev/braid/sim/priorart). On their first run we had two of them ourselves, 12 and 26, and the
test of 8 found a third bug: see [bugs.md](bugs.md).

| # | Class | What happened | Test |
|---|---|---|---|
| 1 | Order | [Pravega 2470](https://github.com/pravega/pravega/issues/2470), [fix](https://github.com/pravega/pravega/pull/2471): 11 of 2.5 million events reordered; in a merge, new writes passed those in flight to the second parent | Merge with pipelined writes; delay one parent's refusal: `OrderTest.newWritesDoNotPassThoseInFlightToAMergesSecondParent` |
| 2 | Order | [Pravega 2628](https://github.com/pravega/pravega/issues/2628), [fix](https://github.com/pravega/pravega/pull/2639): a second seal arrived during a resend; seen after two days | Seal a child while resends are in flight, 3 levels deep: `OrderTest.childrenAreSealedUnderTheirResendsThreeLevelsDeep` |
| 3 | Order | [Pulsar 26274](https://github.com/apache/pulsar/issues/26274) (report): only active children were gated, so a sealed middle segment could be read beside its ancestor | Backlog in 3 generations; empty middle lane; rewind the consumer: `OrderTest.anEmptyMiddleLaneHoldsItsChildrenBackAlsoAfterARewind` |
| 4 | Order | [Flink 145](https://github.com/apache/flink-connector-aws/pull/145): review raised restoring an old snapshot across a merge and then a split | Resume from a checkpoint several generations old: `OrderTest.aGroupResumesFromBeforeAMergeAndASplit` (a worker keeps no checkpoint of its own, so only the log's can be old) |
| 5 | Duplicate | [Pravega 5062](https://github.com/pravega/pravega/issues/5062): a sealed segment would not tell a reconnecting writer what it had stored | Save, drop the ack, seal, retry; expect one copy: `DuplicateTest.aSealedLaneTellsAReturningProducerWhatItSaved` |
| 6 | Duplicate | [YugabyteDB 32697](https://github.com/yugabyte/yugabyte-db/issues/32697) (report): on restart a child replaced its retry state with the parent's older copy | Write to a child, drop the ack, restart, retry: `DuplicateTest.aChildRemembersItsOwnWritesAfterARestart` |
| 7 | Duplicate | [Pravega 3820](https://github.com/pravega/pravega/pull/3820): the reconnect path and the seal path both resent the same events | Cut the connection as the refusal arrives: `DuplicateTest.aConnectionIsCutAsTheRefusalArrives` |
| 8 | Replay | [KCL 511](https://github.com/awslabs/amazon-kinesis-client/pull/511), [572](https://github.com/awslabs/amazon-kinesis-client/pull/572) (reports): a cleaned-up parent was rediscovered and read again | Race clean-up against a consumer with an old map: `DuplicateTest.aWorkerThatSleptThroughAParentsRetirementDoesNotReadItAgain` |
| 9 | Loss | [Pulsar 5218](https://github.com/apache/pulsar/issues/5218): the sequence was recorded before storage, so the retry of a failed write was discarded | Fail replication after the duplicate check, then retry: `LossTest.aWriteThatFailedToReplicateIsNotTakenForADuplicate` |
| 10 | Loss | [Pravega 3901](https://github.com/pravega/pravega/pull/3901): flush could return before resent events were durable | Flush across a seal, then kill the producer: `LossTest.aResendIsAnsweredOnlyOnceTheChildHasSyncedIt` (the simulator has no `flush`: it tests the answers that `flush` waits for) |
| 11 | Loss | [Pulsar 25642](https://github.com/apache/pulsar/pull/25642): a consumer joining after a split never got the sealed parent | Start a new group after splits and merges: `LossTest.aNewGroupGetsTheSealedParents` |
| 12 | Loss | [KAFKA-20030][kafka-exp]: starting at "latest" skips early records in new partitions | Children always start at their first offset: `LossTest.aGroupThatStartsAtTheEndReadsLaterChildrenFromTheirStart` |
| 13 | Loss | [Debezium Spanner 172](https://github.com/debezium/debezium-connector-spanner/pull/172): a stream that ended with no child record was marked finished | Close a read just before the seal record: `LossTest.aReadThatBreaksJustBeforeTheSealIsNotTakenForFinished` |
| 14 | Stuck | [YDB 30854](https://github.com/ydb-platform/ydb/pull/30854): resuming at the parent's end offset never started the children | Restart exactly at the seal offset: `StuckTest.aGroupResumesExactlyAtTheSeal` |
| 15 | Stuck | [zio-kinesis 902](https://github.com/svroonland/zio-kinesis/pull/902): a parent with nothing left to read could not be checkpointed | Split and merge empty lanes: `StuckTest.emptyLanesSplitAndMerge` |
| 16 | Stuck | [YDB 20241](https://github.com/ydb-platform/ydb/pull/20241), [Pravega 2528](https://github.com/pravega/pravega/issues/2528) (report): writes stopped after several splits | Pause a producer through many generations: `StuckTest.aProducerSleepsThroughAHundredSeals` |
| 17 | Stuck | [Pravega 2704](https://github.com/pravega/pravega/pull/2704): a writer deadlocked on a successor that was already truncated | Redirect to a lane that has been deleted: `StuckTest.aRefusalNamesALaneThatHasSinceBeenRetired` |
| 18 | Stuck | [Pravega 1726](https://github.com/pravega/pravega/issues/1726), [Pegasus 2209](https://github.com/apache/incubator-pegasus/issues/2209) (report): a half-done split never finished | Crash each party after each step; repeat each step: `StuckTest.aSplitOutlivesACrashAtEachStep` |
| 19 | Orphan | [KCL 339](https://github.com/awslabs/amazon-kinesis-client/issues/339) (report): after going from 340 to 435 shards, 5 went unread until a redeploy | Mass split; every lane must gain a reader: `OrphanTest.everyLaneOfAMassSplitGainsAReader` |
| 20 | Orphan | [Spring Kinesis 212](https://github.com/spring-attic/spring-cloud-stream-binder-aws-kinesis/issues/212) (report): static assignment left new shards unread | Split during consumer joins and leaves: `OrphanTest.lanesSplitAsWorkersComeAndGo` |
| 21 | Orphan | [Pravega 2550](https://github.com/pravega/pravega/pull/2550): floating-point range ends did not match. [2814](https://github.com/pravega/pravega/pull/2814): the client updated the wrong range | Integer ranges; check exact cover in server and client maps: `OrphanTest.unevenCutsLeaveNoGapInAnyMap` |
| 22 | Orphan | [Pulsar 25719](https://github.com/apache/pulsar/pull/25719): metadata could name a segment never created; a client could recreate a deleted one | Crash mid-create; send to a deleted lane: `OrphanTest.aTopicThatIsNamedHasAllItsLanes`, `aSendDoesNotRecreateADeletedLane` |
| 23 | Storm | [Pulsar 26617](https://github.com/apache/pulsar/pull/26617): at about 1 million msg/s, one split caused 2,958 producer creations in a second | Count connections, look-ups and log lines per seal: `StormTest.aSealCostsEachProducerOneRefusalAndNothingElse` |
| 24 | Storm | [KPL 257](https://github.com/awslabs/amazon-kinesis-producer/issues/257) (report): map refreshes were rate-limited. [KPL 318](https://github.com/awslabs/amazon-kinesis-producer/pull/318): endless retries after a stream was recreated | 20,000 stale producers; never reuse a lane ID: `StormTest.twentyThousandStaleProducersFetchNoMap`, `aProducerOfARecreatedTopicFailsAtOnce` |
| 25 | Storm | [Pravega 2471 review](https://github.com/pravega/pravega/pull/2471): a worry that the burst after a pause triggers another scale | A resend burst must not cause a needless split: `StormTest.aBurstOfResendsSplitsNothing` |
| 26 | Storm | [AWS logging 183](https://github.com/aws-solutions/centralized-logging-with-opensearch/issues/183): a touchy scaler added shards fast and never shrank | Square-wave load; one hot order ID; return to baseline: `StormTest.aSquareWaveDoesNotFlapAndThenMergesBack`, `oneHotOrderIsIsolatedAndNotSplitAgain` |
| 27 | Balance | [KCL 50](https://github.com/awslabs/amazon-kinesis-client/issues/50): assigning by shard count overloaded workers. [Pulsar 26434 review](https://github.com/apache/pulsar/pull/26434): consumers left on a drained parent | Hot children must spread over consumers: `StormTest.hotChildrenSpreadOverTheWorkers` |

[d-key]: https://github.com/awsdocs/amazon-dynamodb-developer-guide/blob/cb6dd0d731fc9ac71eb8f82c1085f4f2656a77d4/doc_source/bp-partition-key-design.md
[d-streams]: https://github.com/awsdocs/amazon-dynamodb-developer-guide/blob/cb6dd0d731fc9ac71eb8f82c1085f4f2656a77d4/doc_source/Streams.md
[hs]: https://github.com/hstreamdb/hstream/blob/main/common/server/HStream/Common/Server/Shard.hs
[k-dup]: https://github.com/awsdocs/amazon-kinesis-data-streams-developer-guide/blob/fe9180ac58251cca087e142e283733162ee6aeb2/doc_source/kinesis-record-processor-duplicates.md
[k-mode]: https://github.com/awsdocs/amazon-kinesis-data-streams-developer-guide/blob/fe9180ac58251cca087e142e283733162ee6aeb2/doc_source/how-do-i-size-a-stream.md
[k-quota]: https://github.com/awsdocs/amazon-kinesis-data-streams-developer-guide/blob/fe9180ac58251cca087e142e283733162ee6aeb2/doc_source/service-sizes-and-limits.md
[k-reshard]: https://github.com/awsdocs/amazon-kinesis-data-streams-developer-guide/blob/fe9180ac58251cca087e142e283733162ee6aeb2/doc_source/kinesis-using-sdk-java-resharding.md
[kafka-exp]: https://issues.apache.org/jira/browse/KAFKA-20030
[kcl-coord]: https://github.com/awslabs/amazon-kinesis-client/blob/master/amazon-kinesis-client/src/main/java/software/amazon/kinesis/coordinator/CoordinatorConfig.java
[kip932]: https://cwiki-test.apache.org/confluence/pages/diffpagesbyversion.action?pageId=288885856&selectedPageVersions=24&selectedPageVersions=25
[kip951]: https://cwiki-test.apache.org/confluence/display/KAFKA/KIP-951%3A+Leader+discovery+optimisations+for+the+client
[kip951-b]: https://cwiki-test.apache.org/confluence/pages/diffpagesbyversion.action?pageId=263430225&selectedPageVersions=25&selectedPageVersions=26
[p-append]: https://github.com/pravega/pravega/blob/master/segmentstore/server/host/src/main/java/io/pravega/segmentstore/server/host/handler/AppendProcessor.java
[p-conf]: https://github.com/pravega/pravega/blob/master/segmentstore/server/host/src/main/java/io/pravega/segmentstore/server/host/stat/AutoScalerConfig.java
[p-ctl]: https://github.com/pravega/pravega/blob/master/documentation/src/docs/controller-service.md
[p-out]: https://github.com/pravega/pravega/blob/master/client/src/main/java/io/pravega/client/segment/impl/SegmentOutputStreamImpl.java
[p-proc]: https://github.com/pravega/pravega/blob/master/segmentstore/server/host/src/main/java/io/pravega/segmentstore/server/host/stat/AutoScaleProcessor.java
[p-store]: https://github.com/pravega/pravega/blob/master/documentation/src/docs/segment-store-service.md
[p-task]: https://github.com/pravega/pravega/blob/master/controller/src/main/java/io/pravega/controller/server/eventProcessor/requesthandlers/AutoScaleTask.java
[p-writer]: https://github.com/pravega/pravega/blob/master/client/src/main/java/io/pravega/client/stream/impl/EventStreamWriterImpl.java
[pip460]: https://github.com/apache/pulsar/blob/master/pip/pip-460.md
[pip468]: https://github.com/apache/pulsar/blob/master/pip/pip-468.md
[pip483]: https://github.com/apache/pulsar/blob/master/pip/pip-483.md
[pip486]: https://github.com/apache/pulsar/blob/master/pip/pip-486.md
[pl-sub]: https://github.com/apache/pulsar/blob/10a99a478620be8704b611cd9fe9be96a5a55b26/pulsar-broker/src/main/java/org/apache/pulsar/broker/service/scalable/SubscriptionCoordinator.java
[s-doc]: https://cloud.google.com/spanner/docs/change-streams/details
[share]: https://www.instaclustr.com/support/documentation/kafka/using-kafka/using-apache-kafka-share-groups-queues
[sls]: https://www.alibabacloud.com/help/en/sls/user-guide/manage-shards
[sls-auto]: https://www.alibabacloud.com/help/en/log-service/latest/manage-shards
[y-auto]: https://github.com/ydb-platform/ydb/blob/018e753f90afd63b918ed9de246d3e47ab01a079/ydb/core/persqueue/pqtablet/partition/autopartitioning_manager.cpp
[y-choose]: https://github.com/ydb-platform/ydb/blob/840dc2f3bf62c94d9760def381c0cbc4d0f4705b/ydb/core/persqueue/writer/partition_chooser_impl__sm_chooser_actor.h
[y-doc]: https://ydb.tech/docs/en/concepts/datamodel/topic
[y-proto]: https://github.com/ydb-platform/ydb/blob/005b246ba545d16c47f821d6f8662ce1522a826b/ydb/public/api/protos/ydb_topic.proto
