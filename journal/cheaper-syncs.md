# Cheaper syncs: filler ahead of small entries

**The problem.** The disk's threads took a third of a node's CPU in `steady`. Each sync of a growing file also writes its size and its new blocks.
[A small C program](loop-sockets.md#what-a-sync-costs) had shown that a sync within bytes that are already written costs half as much.

**Decision.** Once a segment has a megabyte, `Filler` keeps up to 256 KB written ahead of entries of 32 KB or less. It cuts that off when the segment closes. The limit has since become [a mean of 12 KB](compression.md#where-32-bytes-go).

## What it gains

A shortened `steady`, with and without it in one build, on a calm VM of 32 cores with ext4. One run of each; both were safe.

| | brokers' CPU, s per million | the disks' threads, cores | delivery p50 and p99, ms |
| --- | ---: | ---: | --- |
| without | 108 | 1.00 | 8.0, 12.5 |
| with | 96 | 0.73 | 7.4, 11.4 |

The loops also took 6% less, which may be noise: the clients took 3% less. The disks' threads alone account for 9 of the 12.
It costs writing those bytes twice. So the large entries of a sale's peak get none.

## The options

| option | result |
| --- | --- |
| **Filler** | Recovery already cut off whatever follows the last whole entry, so the format is the same |
| Zeros as filler | An export warns of a log that ends in bytes that are no entry, and damage leaves zeros. It could not have told the two apart |
| `fallocate` | 4 to 9% of a sync, since the blocks must still be marked as written |
| Direct writes to reused segments | About 20 µs less than filler for each sync in the C program, which would be 3 s per million. Recovery would have to reject an old segment's entries, a reused file must be out of every reader's hands, and a worker that is a little behind would read from the disk. Not built |

`FillerTest` cuts the power among filler, and has a crash between a segment's last sync and its cut.

## Nearly full disks

`LargerTopicTest` failed: three restarts took 104 KB of the last 261 KB, since each log wrote a whole step of filler again. So a disk with less than 64 MiB beyond its reserve now gets none.

The first guess was to write none until a log had been busy since its restart. That was worse. The filler that recovery cut off counted as free, and the disk grew by 858 KB, into its reserve.
The test now also requires that none of the sends after a restart is saved.
