# What limits `bulk`

**The problem.** Three nodes carried 0.75 million messages a second, and must carry 2 million with a p99 under 50 ms.

**That is not met.** Two changes were kept: runs of appends, and sending a full log's next entry before its pages. Only the second showed a gain by itself, of about a fifth in overload.
With runs alone, 800,000 a second still failed 220,000 sends of 24 million; our timeout stopped that run's check. **The final code has not been timed, in `bulk` or in the sale.**

[`mega-sale`](../workloads/mega-sale.yaml) ran once with runs alone, on seed 4. It was safe: all 14,368,075 messages were saved and delivered once. It was late: other keys' worst second was 11.7 s, and a write waited 36 s, while the host withheld up to 28% of the CPU. [An earlier run](data-path.md#every-run) on a calm host had 0.8 s.

## Why sends fail

The load begins at its full rate on cold JVMs, and the benchmark's producers never wait for room. Their buffers hold 1.45 million sends in all, which at 1.5 million a second were full within 2 s.
From then on, whatever exceeds the cluster's rate fails. So a rate passes only if the cluster can also clear that backlog during the warm-up.

## Where a loop's time went

[`Fat`](trials/several-loops/Fat.java) offered 550,000 a second to b3afc569, with everything on seven cores of a busy machine. The loops took about 2.5 µs a message. At 2 million they have 1.2.

| work | share of 2,579 samples |
| --- | ---: |
| receiving | 8% |
| validating frames | 4% |
| admitting appends | 14% |
| making entries | 9% |
| applying entries on three replicas, with the answers | 18% |
| making pages | 7% |
| the rest: polling, sending, waking other threads, Raft, workers' reports and ticks | 40% |

No one function of ours had over 3%. The SHA-256 of `MessageId` took 9% of the sending threads, and 10% of the workers. It stays, since that record is public.

## Runs of appends

A producer's appends to one lane lie side by side in a frame. If the first is saved, so is each that has the next number, the same stamp, and a digest that follows.

- The leader joins those to the first (`RunBuilder`), already in an entry's form. They share one object, one place in the queue, one verdict and one answer.
- Each is still checked for its range and digest, and metered. A run ends where any limit might apply, and that append is admitted alone. So the same appends are held, deferred and refused as before.
- If the first is not saved, or the term ends, the run is parted again, and each append has its own answer.
- A replica judges the first, indexes the rest, and writes the producer's row once.

The entry's bytes have not changed. A run is at most 32 KB, of records of up to 2 KB.

## Seven designs in one run

A host's noise exceeds the differences between runs. So [a patch](trials/bulk-limits/seven-designs.patch) changed the design on all nodes every 250 ms, with 1.4 million a second offered.
These are one node's counts over 21 s, so 3 s for each design. The host withheld 2.4 cores, and the rate swung fourfold. Trust no difference under about 15%.

| design | messages, thousands | entries | a commit, ms |
| --- | ---: | ---: | ---: |
| no runs | 718 | 109 | 31 |
| runs | 678 | 99 | 29 |
| runs, and entries that grow to 4 MiB while they commit in 12 ms | 698 | 100 | 32 |
| … in 40 ms | 773 | 71 | 43 |
| **runs, and the entry first** | 837 | 123 | 27 |
| … with entries that grow, at 12 ms | 855 | 121 | 28 |
| … at 40 ms | 772 | 71 | 44 |

**The entry first.** A log has one entry in flight, so all that happens between a commit and the next entry's leaving lowers its rate. That was making pages, reading clients and running tasks.
Now, while a whole entry is queued, pages are made in a later task; and a loaded loop writes to its peers before it reads its clients.
The trial wrote early in every loaded turn. The code does so only if a peer has 512 KB waiting, so that a sale's small entries leave as before.

Larger entries add nothing to that, and lengthen every key's commit, so they were dropped. Runs were kept because they allocate less: by the collector's log, about 1,750 bytes a message in the third row below, against 2,350 in the first.

## Whole runs in overload

Each row is one run on a VM of 32 cores, seed 3, stopped 20 s after it began and not checked. The figures are of its last 5 s. **Only two rows had a calm host.**

| code | offered, millions a second | saved | the three loops, cores | cores stolen | lanes at the end |
| --- | ---: | ---: | ---: | ---: | ---: |
| 0dc5ad00, before runs | 1.5 | 0.95 | 2.4 | 0.7 | 77 |
| runs | 1.5 | 0.75 | 2.3 | 6.7 | 220 |
| runs, and entries that grow | 1.5 | 1.16 | 2.6 | under 0.2 | 70 |
| the same | 2 | 0.41 | 1.4 | 10.3 | 70 |
| … with a longer commit allowed, and backlogs' reads that never yield | 2 | 0.33 | 1.4 | 10.4 | 283 |
| … and a young generation of 192 MB, windows of 256, and 4 MiB of credit | 2 | 0.52 | 2.1 | 6.7 | 397 |
| the longer commit, that young generation and credit, and the compiler's default inlining | 2 | 0.63 | 1.6 | 8.1 | 151 |

The third row saved under 0.45 million a second for its first 11 s, which we cannot explain.

## What stands between this and 2 million

| limit | what was measured |
| --- | --- |
| The loops | 2.5 µs a message in the first row, and 2.2 in the third |
| The machine's one disk | `dd` with synced writes of 1 MiB made 918 MB a second. Three replicas of 2 million need about 1,100 |
| The machine's cores | All processes took 20 of 32 in the third row. With 2 million offered, the sending threads alone took 9, mostly for sends that failed, and the host withheld 7 to 10 |
| The collector | It stopped a node for 7.8 ms in every 78 in the first row, and 5.0 in every 84 in the third |
| Needless splits | Every overloaded run split lanes, though no key is hot. With about 350 lanes, looking for heat took a tenth of a loop |
| Workers that leave the cache | In the first row the unread messages grew by 60,000 a second, since reads of backlogs yield to late producers |
| Windows larger than the leader's queue | In the first row 580,000 appends were pushed back, and 51,000 written in vain. With windows of 256 those were 13,000 and 758, on a crowded host |

## Wrong guesses

- That a lighter loop alone would raise the ceiling. A commit is a chain of steps on several threads, and most of those take time by the byte.
- That what was done for each message was most of the loop. It was about half, and runs remove only a part of that: checksums, hashes, index items and copies remain.
- That a cluster which delivered 150,000 a second under `Fat` was writing in vain. It saved far more than that, and its workers had fallen behind.
