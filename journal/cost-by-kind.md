# What is left of a message's cost

**Decision.** A producer touches fewer objects for each send, the hottest frames are coded by method handles, and a node's I/O threads sleep longer but wake at once for replies.
Together they took about 8% off the CPU. The commit pace, the client's turns and the compiler's flags stay as they were.
**55 s per million is missed.** Only fewer packets get near it, and every way that we found to send fewer keeps the hot key above 50 ms.

All runs here are of a shortened `flash-sale` (11 s at the peak) on 32-core AMD VMs, one run each, and all were safe. Rows between blank lines shared a VM.
The host's other tenants move the latencies more than most changes do, so *stolen* (the mean share of CPU that the host took) is beside each.

## Where the CPU goes
From async-profiler, with the final code pinned to 18 cores, where the linger was long and a message took 1.3 packets. In µs a message.

| work | clients' network threads | nodes' loops | nodes' I/O threads | other threads |
| --- | ---: | ---: | ---: | ---: |
| kernel: `send`, which on loopback delivers the packet too | 3.1 | 0.4 | 4.1 | |
| kernel: `recv`, `epoll` | 1.8 | 0.5 | 1.1 | |
| kernel: waking, sleeping and the rest | 1.6 | 0.5 | 0.7 | 2.8 |
| Netty and our framing | 3.0 | 0.8 | 1.6 | 0.4 |
| the codec, with its copies and checksums | 1.0 | 1.6 | | 0.6 |
| the producer and the worker | 3.6 | | | 1.1 |
| deduplication and the index, on three replicas | | 1.6 | | |
| Raft, intake, delivery and the rest of the broker | | 2.7 | | |
| writing, fsync and dropping pages | | | | 3.1 |
| compiling and collecting | | | | 1.8 |
| the benchmark's generator and history | 0.4 | | | 3.2 |
| all: 43 | 14.6 | 8.1 | 7.5 | 13.1 |

The profiler missed a sixth: the threads' own counters gave 52. On 32 cores, with 2.2 packets, they gave 70. **So a packet costs about 20 µs, and a message with none would still cost about 25.**
No method of ours is above 0.7 µs, and the largest are single cache misses. TLS added 1.1 cores to the clients and 1.2 to the I/O threads, or about 8 µs.

The ordinary traffic is dear too: 30,000 messages a second take 7 cores. That is 110,000 context switches a second, each of which starts with cold caches. The 12 s of it in a full run are a sixth of the CPU.

## What we tried
*Base* and *peak* are the cores in use before the sale and at its height. *Hot* is the hot key's delivery p99.

| design | CPU, s per million | base | peak | the number | hot | stolen | kept |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| I/O threads sleep up to 2 ms, and replies wake them | 81.5 | 8.4 | 21.2 | 32 | 49 | 1% | yes |
| that, and clients' turns of up to 2 ms | 78.1 | 6.7 | 20.2 | 49 | 70 | 3% | no |
| turns of 3 ms for both | 76.3 | 7.0 | 19.9 | 100 | 191 | 3% | no |
| that, with a commit every 7 ms and not 4 | 71.8 | 5.9 | 19.0 | 36 | 51 | 0% | no |
| none of those, with the JIT's default inlining | 77.0 | 7.4 | 19.3 | 49 | 212 | 7% | no |
| | | | | | | | |
| TLS, direct | 89.3 | 8.7 | 22.7 | 59 | 86 | 0% | |
| TLS, the hot key's batches through one relay | 84.9 | 9.4 | 20.5 | 73 | 218 | 3% | no |
| | | | | | | | |
| before the three changes | 82.3 | 7.5 | 21.1 | 46 | 66 | 2% | |
| **with them** | **75.7** | 7.1 | 19.6 | **31** | **43** | 0% | yes |
| that, with a linger of 14 ms and not 20 | 80.4 | 7.1 | 20.8 | 41 | 47 | 1% | no |
| with them, on 18 cores | 60.8 | 7.2 | 14.8 | 81 | 218 | 0% | |
| that, with clients' turns of 3 ms and a linger of up to 400 | 59.1 | 6.9 | 14.4 | 93 | 373 | 0% | no |

The first VM's two runs of the unchanged code had 16% stolen, and compare with nothing.

- **Fewer objects for each send** is most of the gain: the producer's own code fell from 5.0 µs to 2.5 in profiles made in turn on one VM. A small producer finds everything cold, so what counts is the chain of
  dependent loads. A send used to go through four boxed maps to find its link. Now `LogRoute` holds the link, the linger and the delay; an outbox links its sends through themselves and makes no window until it needs one;
  producers of one loop share their newest map; and the tick sleeps until something could be due.
- **Method handles** (`@Hot`) took the loop's codec from 2.1 µs to 1.9. Most of that row is copying. They are for a few frames only, since composing one takes milliseconds, which must not fall in a failover.
- **Longer sleeps on I/O threads** cut a node's context switches, and we could not tell their effect on CPU from noise. We kept them because replies no longer wait, and the loop no longer polls.
- **A slower commit pace** is the cheapest 5% left, and it took the ordinary day's p99 from about 9 ms to 15.
- **A shorter linger** gained the hot key 6 ms of median and nothing at p99, since the CPU that it cost came back as queueing.

`./braid microbench` on one 8-core VM, in ns a message, before and after. The errors are JMH's, at 99.9%.

| benchmark | before | after |
| --- | ---: | ---: |
| an `Append`, encoded and decoded | 525 ± 156 | 223 ± 75 |
| a `Saved` | 154 ± 16 | 85 ± 18 |
| a send until it is saved: one producer | 1,189 ± 297 | 602 ± 202 |
| … 20,000 producers | 5,233 ± 1,118 | 3,901 ± 279 |
| building and applying an entry: 12 producers | 308 ± 43 | 300 ± 86 |
| … 20,000 producers | 780 ± 61 | 747 ± 168 |

The same code is six times slower when it is cold, which is why a profile of the real run decided what to change. These figures, and the runs above, were made while producers shared any equal maps, through weak references.
The core may not depend on the collector, so they now share only the newest.

## Wrong guesses
- That wake-ups could be cut much by sleeping longer. Turns of 3 ms removed a fifth of them: the rest are the disk's, the workers' and the generator's.
- That reflection was most of the codec.
- That the relay would save a quarter, as it does in the skeleton. There a relayed message costs almost nothing; here it is decoded, checked and queued again.

## Not tried
- Holding the hot key's acknowledgements for about 100 ms, to share packets. By the table above that would save about 7 s per million, and it would triple that key's time to acknowledgement.
- Writing zeros ahead of the log, so that an fsync writes no inode. It doubles the disk's traffic.
- Reading sockets without Netty's pipeline. It is 2 to 3 µs, and the memory budget and TLS both live there.
