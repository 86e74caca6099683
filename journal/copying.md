# Copying a replica

**Decision.** A copy streams files from both peers. Each stream has a window of chunks that are asked for and not yet synced, which grows while they pass quickly. No message changed, so it works in every format, and from nodes of the last release.

## The problem

With 8 GB on each node, fb4bf858 refilled a wiped node at 134 MB/s, and drained one at 57. At 520 GB that is one hour and two and a half, with two copies of each log meanwhile.
`Download` asked for 256 KB, wrote it, synced, and only then asked for more. On this machine `dd` with a sync every 256 KB wrote 37 to 157 MB/s, and with one at the end 3,300. A limit of 100 MiB a second for each log came on top, and a drain fills one log at a time.

## Options

| Option | Why not |
| --- | --- |
| A connection for copies, and `sendfile` | The least CPU, but a new port of the cores, a new handshake and fence, and no gain under TLS. Not built |
| The source pushes a whole file | It needs new messages, and credits to bound memory, which is a window again. Not built |
| Chunks of one file from both peers | A wrong checksum would not say whose copy is bad. Not built |
| A higher fixed limit | No one number suits both a local SSD and a cloud volume |
| **Several requests in flight, and whole files from each peer** | Chosen |

**One measure yields to everything.** A commit can wait behind a copy at the source's disk, on the connection that they share, or at the receiver's disk. The time from asking for a chunk to its sync covers all three.
`CopyWindow` grows by a chunk at each sync while that is under 15 ms plus two syncs of one chunk, and otherwise shrinks by a quarter. One chunk is the old design, so a copy never starves. Sixteen is the most, and at most four are unanswered, since a connection between nodes drops what exceeds 4 MiB.

**A dropped chunk is asked for again.** At first one cost the whole file, after a second's silence. A connection with little room then dropped the same chunk at every attempt, and a log that needed that replica stayed stopped: three of 3,000 seeds showed it.
Now, after half a second, the download goes on from the missing chunk, and allows half as many to be unanswered. That limit does not grow again within the refill.

**The second peer first lists its segments.** It is often the dead one, and it may have compacted differently. To try it blindly would cost most refills a second, and have it suspect files that it had yet to close.

Files are opaque: a name, a size and a checksum. As before, each is renamed only once its checksum is right, and the checkpoint is installed last, so a power cut loses only the files that were under way. A finished file is dropped from the page cache.

## What each change gave

Single runs, under the first rule for the window (see the wrong guesses), with 3.2 GB on each node and 1,000 other messages a second. Four nodes at most and their clients had 11 cores of a machine that was shared with much other work. **The chosen design gave 389 and 699 in two refills,** so trust only the large ratios.

| | refill, MB/s | other keys' worst second, ms | drain, MB/s | worst second |
| --- | ---: | ---: | ---: | ---: |
| fb4bf858 | 159 | 471 | | |
| no limit, and nothing else | 253 | 40 | 123 | 1,044 |
| … and both peers | 378 | 19 | | |
| … or the window | 516 | 20 | 350 | 12 |
| **both** | 389, 444, 699 | 30, 28, 21 | 258, 322 | 16, 143 |
| … with 25 ms for 10 | 601 | 29 | | |
| … never shrinking | 680 | 56 | 345 | 13 |
| … with 64 chunks, and 8 unanswered | 436, never shrinking | 20 | 380 | 52 |
| … keeping the page cache | 566 | 17 | 484 | 10 |

The window is the gain. The second peer adds nothing measurable here, where all nodes share one disk and no wire. It is for machines whose source is the limit, which was not measured.
Nor do these runs show that shrinking protects commits, since this disk is seldom the limit. `CopyTest` shows that in simulated time.

## Beside the release

`testing/repro/stress/copy_speed.py CHECKOUT`, with 3 GB on each node, on eight cores of the same shared machine. The runs are in order, and the rates include each copy's start and end.

| | roofline, MB/s | refill | other keys' worst second, ms | drain | worst second |
| --- | ---: | ---: | ---: | ---: | ---: |
| allowing for the quickest sync | 487 | 304 | 40 | 196 | 29 |
| fb4bf858 | 580 | 176 | 59 | 44 | 231 |
| fb4bf858 | 505 | 148 | 52 | 65 | 27 |
| **as it is** | 525 | 408 | 40 | 201 | 32 |

The roofline is the same files through two sockets, with one sync each. It was 1,662 MB/s in an earlier minute, so the machine's other work set it here.

## What is left

A drain is well short of the roofline, and on a quiet disk a refill would be too. Each byte passes through the heap and the loop at both ends, and the receiver has just started, so its code is cold. On three cores in all, the copy was bound by CPU: 286 MB/s beside 178, with other keys' worst second at 77 ms beside 31.
A drain also pauses about 2 s for each log, while the new replica takes its open segment as entries, and is promoted. That does not grow with the data.

## Wrong guesses

- The window first allowed twice the quickest chunk, plus 10 ms. A stream that begins beside another takes that one's queue for the least, and doubles it. On a simulated link of 20 ms a chunk, two streams queued for 79 ms, and 139 with no shrinking at all. So only syncs are now allowed for. The price: over a link with a round trip of 15 ms, each stream keeps to one chunk.
- It then allowed for the quickest sync. But the streams share a queue, so some syncs find their work done. On a simulated disk of 10 ms, one such sync held the window at one chunk for good.
- An urgent chunk lifted the limit for one request, as before. With a window, the next request then paused the stream again, and `ThrottledRefillTest` failed.
- The two peers were expected to send half each. They share one queue to the disk, so a small index file can take as long as the other's segment.
