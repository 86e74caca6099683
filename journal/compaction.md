# Taking one topic's bytes off a shared log

**Decision.** Topics go on sharing segments and one fsync. Each replica rewrites a segment, by itself, a minute after part of it has been trimmed or deleted.
A lane's runs move from the heap and the checkpoint to a Fenwick tree in the index files.
A trim closes no segment: the replica saves the same checkpoint again, with a shorter list of files.

## The problems

1. Files were deleted only at a checkpoint, and a checkpoint needed a segment to close. So each trim closed a segment, which later caused a trim: 3, 23, 70 and 101 live segments in successive retention periods (`LongRunTest`).
2. Every pair of a lane and a segment was on the heap and in every checkpoint. About 1.2 million ended a node, and a checkpoint over 32 MiB could not be sent (`CheckpointGrowthIT`).
3. One retained message kept its whole segment. A topic limited to 10 MiB held 666 MB beside a trickle, and deleting it freed nothing.

## Freeing a shared segment

The first two were built as [a trial](trials/reclaim/RESULTS.md) on a real file system. MB left of a 67 MB segment, and the time taken:

| Messages a second: expired, retained | Retained | Punching holes | Rewriting |
| --- | ---: | ---: | ---: |
| 20,000 and 50 | 0.17 | 2.45 in 181 ms | 0.17 in 23 ms |
| 5,000 and 500 | 6.04 | 47.35 in 577 ms | 6.05 in 42 ms |
| 2,500 and 2,500 | 33.21 | 67.11 | 33.21 in 72 ms |
| 50 and 5,000 | 65.77 | 67.10 | 65.77 in 95 ms |

- **Holes** write nothing, but a group commit puts a retained message in nearly every 4 KiB block. I had expected them to lose on space and win on time. They lost on both wherever they freed anything.
- **A file for each topic** needs an fsync for each: a commit took 0.22 ms with one file, 0.6 to 0.75 with two, and 1.7 with eight, one after another. Keeping one fsync means a journal and a second copy of every byte, even with one topic.
- **Appending the survivors to the log again** would get replication for nothing. But they would land beside new short-lived messages, and be copied every few minutes for a day. Not built.
- **Rewriting** was chosen. Its worst case is the last row: a small topic with a short retention makes a large one be written twice. Kafka's cleaner would skip such a segment; we do not, since deleted data must leave the disk. The emptiest go first, at a fixed pace.

**Why each replica decides alone.** A compaction that the leader commits would keep files identical, but needs two phases, so that no replica deletes its sources before it has the result. Instead a replica acts on trims that it has applied, and peers exchange
whatever they have for a range of segment numbers. Merged ranges are aligned, so two replicas' ranges never overlap in part. A refill fetches only the numbers that the replica never closed.

**The grace period.** The runs of one topic in a segment expire over as long as the segment took to fill. Waiting a minute lets a log above 1 MiB a second delete such a segment whole. A slower log may rewrite it, which costs little.

**Merging.** A 5 s retention closes a segment every 5 s, each leaving a few bytes of its neighbour: 17,000 a day. Aligned blocks under 8 MiB are merged. In `LongRunTest`, 300 MB of clicks leave 22 KB in 5 segments, and steady traffic keeps 3 or 4 segments through eight retention periods.

## Finding a run

| Option | Heap and checkpoint | Why not |
| --- | --- | --- |
| Every run on the heap | lanes × segments | The problem |
| A file of runs for each lane | lanes | An fsync for each lane as a segment closes |
| Every index file lists every lane; binary search | lanes | Idle lanes take room in every segment |
| **Each run links to earlier runs of its lane** | lanes × log(segments) | Chosen |

What needed a run at once now makes do with a bound, or waits for a read. A group that starts at a time gets a cursor that is too early, and its leader skips the rest without reading it. A limit on bytes is applied in rounds, each from a lower bound.

**What still grows** is the list of segments: about 20 bytes of checkpoint for each 64 MiB. A node's 520 GB is 7,750 segments, and with 7,646 its three checkpoints were 55 KB each.
That is 0.3 MB for each TB. Paging it to disk did not seem worth it.

## On real processes

`RetainedDataIT` gives each of three nodes 10.2 GB in 8,100 segments of 1.1 MiB, which is as many as 520 GB has, on the default heap. All shared one disk on a busy machine, and the page cache was not dropped.

| | First run | Second, on a busier machine |
| --- | ---: | ---: |
| Each log's checkpoint | 57 KB | 59 KB |
| Ready after a kill | 2.2 s | 2.8 s |
| Refill of a wiped node | 46 s | 93 s |
| p99 to save another topic's 1,000 messages a second: at rest, and in the refill | 2.5 and 4.1 ms | 13 and 20 ms |
| The longest save in the refill | 204 ms | 52 ms |

The second run then deleted a small topic that had messages in every segment. Each node rewrote 8,125 segments in about three minutes, and all 2,500,000 messages of the large topic were then read back.
Neither run reached the test's end, through faults of the test: the first hit the default timeout while reading back, and the second waited for segments that had nothing to compact. So that read was made by hand, and there is no p99 for the compaction alone.
Delivery latency was not measured. The test now measures it, and has run to its end with a twenty-fifth of the data; at full size it has not been run again.

### Restart and refill under load

These runs used the workload runner, which checks every message and takes the p99 of each second, to acknowledgement and to delivery. Each node held 10.2 GB in about 7,600 segments and 24 lanes,
beside a live topic of 21 lanes with 15,000 messages a second from 200 producers. The page cache was dropped before the restart. All 12.1 million live messages were delivered once, in order.

| | Three 4-core VMs | The same, again | One 8-core VM |
| --- | ---: | ---: | ---: |
| Ready after a kill | 2.4 s | 3.9 s | 2.8 s |
| Refill of a wiped node | 222 s | 235 s | 62 s |
| Seconds of the refill at 50 ms or more | 4 of the 140 measured | 5 of 235 | **0 of 62** |
| The worst of them | 99 ms | 85 ms | 31 ms |
| The same outside the refill, but for the seconds of a kill or transfer | 7 of 57 | 6 of 161 | 2 of 84 |
| The second in which the node took its log back | 82 ms | 92 and 89 ms | 52 and 92 ms |

On one VM, node 2 kept its data in memory for lack of disk. The refill and node 1, which every commit needed, shared the disk.

**Promise 6 held in one refill of three.** The misses were no more frequent than at other times: the hosts took up to 40% of these VMs' CPU, and with two replicas any stall of either delays a commit.
A separate probe saw a late fsync or a late wake-up in two of the second run's five. So we did not change the refill, but a quiet host must confirm that.

**A miss that is ours.** Each time that the restarted node took its log back, that second's p99 was over 50 ms. We suspect new connections and code that is not yet compiled, and have not confirmed it.

The refill is stop-and-wait, with an fsync for each 256 KiB and two renames for each segment. Between VMs that gave 50 MB/s, with segments a sixtieth of the usual size.

### A large backlog: the fixed rate stays

A small topic that has a message in every segment leaves the disk only as fast as everything else is rewritten: 25 MiB/s for each replica, or 77 MB/s for a node.
We built [a duty cycle](trials/compaction-duty-cycle.patch): over a minute's backlog, each pause is only as long as the step before it. We expected that to follow the disk's speed and to yield when it is busy.

Three nodes on one 8-core VM, each with 10.2 GB in segments of the default size, under the same live load. One run each:

| | Fixed rate | Duty cycle |
| --- | ---: | ---: |
| Time to rewrite, after the minute's grace | 132 s | 58 s |
| Worst second's p99 meanwhile | 23 ms | 42 ms |
| Worst second's p99 in the next 25 s | 21 ms | **247 ms** |

Eight seconds after the duty cycle had finished, the disk stalled for four, with fsyncs of up to 166 ms in a separate probe. We suspect the host's write-back or discards, which a step's own latency does not show. It may also have been a neighbour.
On the three small VMs, the duty cycle took 80 to 145 s, and the median second's p99 rose from 27 to 38 ms.

It lost: it is only 2.3 times as fast, and it risks promise 6 for every topic. So **"within minutes" is missed for this case**: 22 minutes for 100 GB on a node, and two hours for 520 GB.
The bottleneck is that the work follows the bytes retained, and only separate files for each topic would change that. The segments with most garbage go first, so a large topic's bytes go early:
one that fills whole segments needs no rewrite, and 2.4 GB of that kind went in under 10 s. An operator with a fast disk can raise `copy-bytes-per-second`.

`CheckpointGrowthIT` ends with 5 million messages in 20,000 lanes, nearly each a run of its own, and a checkpoint of 1.5 MB. It had passed 33 MiB.

**The hot path** gained no write or fsync, and was not benchmarked on real processes. A simulated cluster, clients and checker included, took 15.2 to 17.5 µs of CPU a message before and 16.3 to 17.9 after (three runs each, on a busy machine), and allocated the same.
