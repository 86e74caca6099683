# What a message costs, and where the flash sale's time goes

**Problem.** The first `flash-sale` on a quiet 32-vCPU machine collapsed at about 200,000 of its 280,000 messages a second:
safe, but seconds late. Brokers, generators and workers share that machine.

All figures are from a shortened sale (5 s at the peak), each checked by the checker. Except where a range is given they are
single runs, made to choose a direction; [round one](runs-round-one.md) has the full workloads.

**Where the time went.** At the peak the run used 24 of 32 cores: producers' threads 10 (half in the kernel), the nodes' I/O
threads 6, their loops 2.8, generators 2.4, syncs 1.3, workers 1.2. The profiles were flat, with no method above 7% but one of
ours (counting spare workers for each message, now cached). A dependent cache miss on this VM takes 690 ns on small pages and
320 ns on huge ones, and every message touches two cold sockets and their objects. Appending and syncing 18 files at the sale's
rate took 1.7 ms (p99 3.8), so the disk was not it; preallocation (1.3 ms) and direct writes (1.0 ms) were left out.

| change | worst second for other keys | kept |
| --- | --- | --- |
| the start | 3,260 to 8,913 ms (3 runs) | |
| huge pages; G1 for the generators | 2,556 to 6,324 ms (3 runs) | yes |
| the quick compiler only | 2,703 ms; no warm-up stall, but the loop was saturated | no |
| every send through one relay | 245 ms | no |
| the same, with packets 8 ms apart | 5,276 ms | no |
| **compile untaken branches too** | 125, 129, 179 ms, and once 5,833 (below) | yes |
| two I/O threads, turns of 1.5 ms | 122 ms, and a tenth less CPU | yes |
| convoys, 15 ms | 123, 205 ms | no |
| convoys, 25 ms | 84, 144 ms | no |

**The compiler was the largest cause.** C2 leaves out branches that have not run. A sale takes them all at once, so the nodes
fell back to the interpreter and spent 1.5 to 5 cores recompiling, just as their load rose tenfold. With the trap limits at 0,
compiling during the sale fell to 0.2 of a core.

**Convoys** ([the patch](trials/convoy)) gather a split key's sends into one packet through one relay. I expected them to halve
the network's cost. They cut the producers' threads from 9.0 cores to 6.6 and the I/O threads from 5.6 to 3.4, but the relaying
took the busiest loop from 59% to 78%, the hot key's p99 stayed above 50 ms, and the worst second did not clearly move. That
was not worth a second path for every hot message.

**The first split** stalled both the loop and the generators for about 100 ms, loading and linking code. A node now plays a
small sale on a simulated cluster after it starts, and a client handles one made-up seal.

**Splitting too much.** The first policy believed any steep slope. On a busy machine every stall ends in a burst, and 40 lanes
became 656; one run reached 501 in its warm-up, and then had no room to split the real sale (the 5,833 above). Now a burst that
only repays a lull is not counted, short spans are believed only at several times a lane's usual load, and readers can justify
at most four extra lanes a worker.

**Wrong guesses.** That the reflective codec would dominate (9% of the loop). That system calls, not cache misses, set the cost,
so that fewer packets would fix it. That the quick compiler would be fast enough for a memory-bound loop.

**Not understood then** ([it is now](fresh-memory.md)). The first sale in a freshly started VM collapsed in every trial, whatever the settings, and later ones did
not. Memory that the guest has never touched is the suspect (3.5 to 13 µs a page here). And stalls of 60 to 100 ms remain at
random moments of the peak; collections (4 ms in nodes, 9 ms in generators) are too short to explain them.

## After the first full runs

Made from reading the runs' logs, and checked in the simulator; their effect on a quiet machine was measured only together.
- In `cliff` and `slow-drain`, new lanes took the burst that their own split had held up for a second flood, and split again
  (40 lanes became 233). For its first 5 s, a part of one key now believes only spans of half a second, and splits four ways at most.
- In `failover-at-peak`, other keys waited 1.4 s, three seconds after the killed node came back: about when it was handed its
  log, with a cold JVM. A log that writes over 3 MB a second is now handed back only after a minute.
- Followers kept 4 MB of applied entries each, which nobody read and every collection copied. They now keep none.

## The second round
The kernel's work for each packet, and the cold objects behind each socket, were still 14 of the sale's 22 cores. These are single runs of
a shortened sale, so that many could be tried. How long the VM waited for its host moves the number more than most of the changes do,
so it is given beside each, and **CPU is the steadier guide**.

| design | the number, ms | hot key | producers' loops + nodes' I/O, cores | waited, s | kept |
| --- | ---: | ---: | ---: | ---: | --- |
| small frames written straight to the socket (`DirectWriter`), and [no new memory](fresh-memory.md) | 67 | 54 | 7.9 + 5.6 | 61 | yes |
| **and a split key lingers 20 ms** (`Linger`) | 48 | 70 | 7.0 + 4.4 | 47 | yes |
| the same again | 29 | 50 | 7.0 + 4.5 | 16 | |
| that, with [io_uring](trials/io-uring) | 28 | 47 | 6.4 + 4.2 | 2 | no |
| that, with turns of 3 ms and not 1.5 | 27 | 49 | 6.0 + 4.0 | 3 | no |
| a linger of 12 ms, and turns of 3 | 40 | 46 | 6.4 + 4.5 | 3 | no |
| on a crowded host: as kept | 129 | 158 | 7.1 + 4.4 | 108 | |
| io_uring | 219 | 354 | 7.1 + 4.3 | 166 | no |
| as kept, again | 232 | 342 | 7.4 + 4.4 | 136 | |
| ZGC | 348 | 602 | 7.1 + 4.5 | 123 | no |

**Lingering** spends the hot key's latency (its median went from 21 ms to 36) on two cores for everyone else, which is the order that the
promises put them in. Unlike convoys it needs no relay. It saved less than the third of the packets that arithmetic promised, probably
because a longer gap makes TCP send more acknowledgements of its own. A caller that awaits each answer would linger for nothing, so
sixteen fruitless waits turn it off for five seconds. A caller with a small sliding window on a split key is still slowed.

**A send could linger twice.** We put the hot key's p99 of 41 to 50 ms down to the linger and the commit pace. But a sale of only 10,000 a second, on idle brokers, had a p99 of 40 ms too,
and 20 + 5 is not 40. A producer holds a send back while its lane is overdue, which is after 12 ms; and a lane whose last send was still lingering looked overdue. So the next send waited for that
one's answer, and then began a linger of its own. The linger no longer counts as silence (`LingeringTest`: a p99 of 33 ms became 25).

| that sale, on six real nodes | the hot key's p99 to acknowledgement, ms | stolen by the host, CPU s |
| --- | --- | --- |
| before | 40; 109, 56, 95 | 65; 116, 154, 201 |
| after | 31; 53, 54 | 64; 138, 81 |

Only the first of each row is a calm run, and those two were not made in turn. The count of packets did not change. It has not been run at the size of `flash-sale`.

**The losers.** io_uring saved 0 to 0.8 cores of those threads, and left the machine less idle; it is also forbidden in most containers.
Longer turns saved 1.4 cores, but a thread
cannot tell a sale from an ordinary day, on which we expect them to push delivery past 10 ms. On a quiet host, ZGC gave 43 ms against G1's 28 to 31.

**A mistake.** The two rows marked "again" were meant to try a commit pace of 4 ms and two logs a node, and were first written up so. But the
runner keeps `BRAID_` variables from its nodes, so they ran on the defaults. They show how far two like runs can differ. Two logs a node is still
untried. A pace of 4 ms was then really tried, once, on `steady`: CPU fell from 167 to 127 s per million, and delivery p99 rose from 8.2 to 9.3 ms.
That would meet both reaches. It came too late to be tested as the default.

**In an overload,** a lane with over 64 KB queued now lets the other lanes of its log go first, and is refused first. A sale of 400,000
a second, which used to collapse into waits of 12 to 21 s, ran for its 22 s with a worst second of 67 ms and a generator lag of 1.7.

**Wrong guess.** That our development machine could time any of this. Above about 20 busy cores its host took up to a quarter of them back.
