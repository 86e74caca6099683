# Batch frames, and a node's cost for each message

At 5e4459dc a message was a frame, a decoded object, an access check and an answer. A node's loop took 4.8 µs for each message of `bulk`, so three nodes stopped at 0.56 million a second.
This is the first step of [the data path](data-path.md). Its targets were 2 million a second, and half the sale's CPU together with the other steps. **It meets neither.**

## What was built

- **`Appends` and `Acks`** are members of `Request` and `Reply` whose one field is a `ByteSlice`, which `Codec` decodes in place. So tunnels, counters and the simulator's traps needed no second path.
- **Fields are varints, and an append leaves out what it shares with the one before.** The plan had fixed widths, which come to about 45 bytes an append. Most producers send one append a frame; one that continues a run takes 6 or 7 bytes.
- **A frame has one topic and one producer.** Rights are checked on its first append, by a relay too, and the leader refuses a whole frame that mixes producers.
- **`Intake` checks quotas and seals once for each run** of a lane's appends, and `Acknowledgements` answers a run with one row. A producer gets a frame for each of its frames in an entry, and not one for the entry.
- **A record is copied once,** from its frame into the entry. It is copied twice if it is held, deferred, under 96 bytes, or a small part of its array, as in a relay's packet. `ArrivingFrame` decides, so that the queue's limits still bound memory.
- **A frame has at most 1,024 appends, and draws at most 32 redirects at once,** since other clients wait while it is dealt with. The rest are refused as busy.
- **`CommitPace` doubles the time between entries** for a log that takes over 16,000 messages a second, unless its entries are large already, or hold 1,024 messages. That is a producer's window: without the second exception, `SplittingTest`'s one producer could no longer outrun a lane. The table below was measured without it.

Two parts of the plan were not built. An append is still one object while it waits for its verdict: runs in `bulk` should be about three appends long, so an object for each run would save little.
And sequences are not in a flat table. By our arithmetic a row there takes about 35 bytes against 20, which the budget for deduplication would pay for. `RowPrefetcher` overlaps the cache misses instead.

## What each change gains

A shortened `flash-sale` ran on a quiet machine of 32 cores, in turn, with seeds 1 to 3. CPU is the brokers', in µs a message at the peak. The first row's first run lost 250 CPU-seconds to its host and fell behind, so it is left out.

| | CPU | of which the loop | other keys' worst second, ms | lane-mates' median, ms | timely |
| --- | --- | --- | --- | --- | --- |
| ebebfe6e: batch frames, unpacked to the old path | 32.2, 33.4 | 15.4, 15.9 | 103, 102 | 9.3, 9.5 | 0 of 2 |
| in place, one row a run, cheaper `apply`, prefetching | 33.1, 33.7, 33.4 | 15.3, 15.8, 15.5 | 66, 99, 67 | 9.4, 9.8, 9.6 | 0 of 3 |
| that, and the slower pace | 27.9, 28.8, 28.4 | 13.2, 13.7, 13.5 | 43, 48, 50 | 11.3, 11.3, 11.5 | 2 of 3 |

**The cheaper path gains nothing in the sale's CPU.** A producer there sends about one append to a node at a time, and the cost is in packets and syncs. The pace gains 15%, and shortens the tail, for 2 ms on the median.
Its cost falls on callers that await each answer: by arithmetic, 128 or more of them on one log get half the throughput that they had.

`bulk` at a million a second failed both before and after. Of 15 million sends, 6.0 million failed before and 3.3 million after, in one run each, both with stolen CPU. It also failed at 1.5 and 2 million.

The parts were profiled on a busy machine, where times varied by half, so these are shares of the loop's samples. Three nodes with no workers took ready-made frames from one process, once each.

| load | part | before | after |
| --- | --- | --- | --- |
| 12 producers, 56 appends a frame, 200,000 a second | the whole loop, µs a message | 7.3 | 6.3 |
| | `Lanes.apply` on three replicas, with the answers | 30% | 18% |
| | admission | 13% | 10% |
| 2,000 producers, one append a frame, 100,000 a second | finding rows, without and with prefetching, as a multiple of admission | 2.1 | 1.3 |

With real workers at 70,000 a second, searching the meters' past totals took 7% of the loop. `StepTotals` now looks first where a busy lane has them. That was not profiled again.

## What went wrong

**One frame of acknowledgements made a full leader lose its log.** `SealedBacklogTest` had elections in 15 seeds of 20, and none before.
The first guess was that producers counted too few round trips. Counting each send changed nothing: 18 of 20. A row for each append in one frame gave 10 of 10, and a frame for each gave none.
Our reading is that the simulator delays each frame by itself, which had shuffled the producers. Without that, a producer keeps its place in the leader's queue, takes its wait for the length of the way, and widens its window.
Halving a narrowed window when it moves to another lane gave none of 10, and was kept. So did judging the delay against a memory of 4 to 8 s, which would also change what producers report, and so was not tried further.

**We expected the work for each message to be most of the loop's.** At 200,000 a second, over half of it was in the kernel and in work for each entry.

## What is left

- In overload, an append that follows a refused one is still written to three disks, and only then refused as out of order. We suspect that this keeps `bulk` from recovering once it is behind, but have not measured it. [A patch](trials/refuse-after-a-gap/refuse-after-a-gap.patch) refuses such an append at once. It has no test, and [would gain little](several-loops.md#bulk).
- [The ceiling of `bulk`](data-path.md#what-it-achieved) lies between 0.75 and 1 million a second.
- Each replica hashes a record's keys, and takes its CRC-32 for the digest. A new form of entry [has since left that to the leader](several-loops.md#bulk).
- An entry is copied once for each follower when it is encoded, and once more when it is decoded.
