# The loop works its own sockets

**The problem.** A message in the sale cost 3.6 system calls, 0.6 context switches, 9 µs in Netty and `net`, and 8 in the kernel's waking. In `steady` it cost 9.3, 4.2, 19 and 53.
Every request went through a channel's pipeline on an [I/O thread](node-threads.md), and then through three bounded queues to the loop. Its answer went back the same way.

## The design

- **Turns.** A loop polls, reads, runs its tasks and timers, writes, and naps if it is busy. Nodes and clients run the same code.
- **No channels after the handshake.** Netty's channels connect and shake hands, and then `Takeover` takes the socket and its TLS engine. It stays on Netty's transport, as an `IoHandle`, and its bytes pass through two buffers of the thread.
  A skeleton had measured the pipeline at 3 µs of 17.
- **What waits is a socket, and not its frames.** Epoll is edge-triggered, so a ready socket is reported once and costs nothing until its principal's turn. The backlog stays in the kernel.
  That made `IoThread`, `LoopInbox`, `ReadGate`, `WaitingSockets`, `DirectWriter` and five limits on memory needless. A principal is now also charged for reading and decrypting.
- **Peers first.** They are read in every turn, before clients, who get half a millisecond. A read that overruns its principal's quantum keeps its other frames for the next, and `SlowClients` counts them.
- **Other threads write a large turn,** of over 32 sockets or 256 KB. They run the same `Write` as the loop does. The socket is not closed meanwhile, or its number could go to another client.
- **Accepting has a thread of its own,** with or without TLS.

## What each change gains

Shortened workloads on two quiet VMs of 32 cores, in turn with the code before, **with the old broker, producer and relay.** Each figure is one run, and all were safe.
CPU is in seconds per million over the whole run, and the number is other keys' worst second.

| `flash-sale` | brokers' CPU | clients' CPU | the number, ms | other keys' median, ms | the busiest loop |
| --- | --- | --- | --- | --- | --- |
| before | 40.4, 41.0, 40.7 | 44.9, 45.0, 44.7 | 32, 49, 34 | 10 to 13 | 62%, 63% |
| every call on the loop | 30.1 | 37.6 | **207** | 22 | |
| that, with turns of 2 ms | 28.1 | 34.8 | **348** | 19 | |
| other threads write large turns; turns of 1.5 ms | 33.5, 32.0 | 40.4, 38.3 | **60, 67** | 14 to 16 | 75%, 69% |
| with TLS: before | 47.7 | 50.3 | 63 | 17 | |
| … every call on the loop | 30.7 | 40.3 | **336** | 40 | |
| … other threads write large turns | 40.2 | 46.7 | **165** | 17 | 87% |

| | brokers' CPU | clients' CPU | the number, ms | delivery p99, ms | context switches |
| --- | --- | --- | --- | --- | --- |
| `steady`: before | 148 | 60 | 11 | 10.0 | 3.05 |
| … turns of 1 ms | 106 | 56 | 14 | 13.2 | 1.83 |
| `stale-producers`: before | 80.5 | 63.4 | 332 | | |
| … every call on the loop | 59.6 | 58.9 | 733 | | |
| … other threads write large turns | 63.0 | 55.4 | 240 | | |
| `cliff`: before | 41.7 | 46.0 | 80 | | |
| … other threads write large turns | 33.9 | 40.8 | 84 | | |

Three runs of `steady` side by side, on ten cores each and one disk, gave the brokers 151 before, 114 with turns of 0.6 ms, and 98 with turns of 1.7 ms. The longer turns added 4 ms to the p99.

**The loop alone was cheapest, and lost.** A full loop looks cheap because requests share its system calls while they wait. To try it again, raise `FEW_SOCKETS` and `FEW_BYTES` in `ClientWrites`.

**Naps lengthen a loaded node's commits.** A commit waits for three of them: on the follower for the entry and for its disk, and on the leader for the answer. At the peak the loop woke only 0.01 times a message, and the median had risen by 4 ms.
So a node's turns are now at most 1 ms, and a quarter of that while it works for over half of its time. That came after the runs above.

**The shorter naps mended the median, and not the tail.** On a third VM, with the new producer, the median was 9.3 and 9.5 ms, but the number was 103 and 102, and the brokers took 32 to 33 µs at the peak where they had taken 29 to 31.
Quicker commits probably mean more entries, and so more syncs and packets. With the new broker and its slower pace the number was 43, 48 and 50, which is still worse than before this change.
The second argument in `Pace.ofNode` chooses the length, and [a trial of both](data-path.md#the-length-of-a-loaded-nodes-turn) decided nothing. With TLS the sale [is still worse](bugs/slow-sale-with-tls.md).

### Other sizes, with the final pace

Three nodes and their clients on four cores of a busy machine, one run of each, with the new producer and the old broker. Its latencies mean little.

| before, after | brokers' CPU | clients' CPU | context switches |
| --- | --- | --- | --- |
| half of `steady` | 124, 88 | 59, 48 | 2.82, 1.77 |
| 40 messages of 1 MB a second | 20,992, 18,058 | 5,992, 5,331 | 127, 120 |
| 4,000 of 10 KB, with TLS | 576, 555 | 134, 142 | 8.3, 6.8 |
| 100 of 40 bytes, while the nodes still compile | 7,446, 8,072 | 1,450, 1,433 | 53, 47 |

In half of `steady`, system calls fell only from 8.1 to 7.8 a message. Of those, 4.7 send or receive, 0.3 poll, and 0.3 write or sync a file.
Another 2.2 are futexes, 0.9 of them the handlers' and the generator's. So only fewer packets can save many more.

### What a packet costs now

From a profile of one node with 2,000 sockets and TLS, in µs a message: polling 1.3, receiving 2.5, decrypting 2.9, encrypting 2.8, and sending 11, which on loopback includes the delivery.
The cipher is a small part of TLS. The rest looks like cache misses in each socket's engine, but huge pages for `malloc` gained nothing clear (2.9 again).

## The compiler's limits stay

They were lowered because [a sale takes every rare branch at once](sudden-events.md).

| in nodes | `steady`: brokers, clients | the sale: brokers | the loop at its peak, µs | `cliff`: the number, ms |
| --- | --- | --- | --- | --- |
| no traps (kept) | 106, 56 | 33.5, 32.0 | 14.6, 13.5 | 84 |
| the default trap limits | 88, 50 | 32.4 | 13.0 | 123 |

The clients' flags were the same in both rows, so over half of the gain in `steady` is probably the VM's noise. In `cliff` the compilers took twice as much, and four of its five seconds were worse.
The default limits on inlining, in nodes and clients, gave 29.9 and 35.7 against 30.1 and 37.6, and a node was 94 MB larger.

## What a sync costs

The disk's threads take a third of a node's CPU in `steady`: 60% of that in the sync, 18% in the write, and 11% in waiting for the next. A small C program appended 7 KB at a time, on ext4 with no journal. Three runs of each, in µs of CPU a sync:

| | one file | fifteen files at once, with a pause after each sync |
| --- | --- | --- |
| write and `fdatasync` (kept) | 170 to 182 | 129 |
| `O_DSYNC` | 155 to 180 | |
| `fallocate` of the whole file, keeping its size | 122 to 137 | 116 to 118 |
| the same, 256 KB at a time | | 122 to 125 |
| zeros written ahead, their cost included | 60 to 87 | |
| direct writes to a reused file | 48 to 57 | |

Allocating ahead needs no new format, but saves 4 to 9% once files are written side by side, and takes space that no budget counts.
The last two save half or more, since a sync then writes no inode. But a segment would no longer end where its file does. The first of them [was built later](cheaper-syncs.md).

## Wrong guesses

- That the loop could take all of the I/O threads' work, once the pipeline and the queues were gone. Most of that work was the kernel's.
- That reading would cost the loop little more than taking frames from another thread had. That holds without TLS (1 to 2 µs), and not with it.
