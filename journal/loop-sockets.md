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

**Naps cost a loaded node more than they save.** A commit waits for three of them: on the follower for the entry and for its disk, and on the leader for the answer. At the peak the loop woke only 0.01 times a message, and the median had risen by 4 ms.
So a node's turns are now at most 1 ms, and a quarter of that while it works for over half of its time. That came after the runs above.

## The compiler's limits stay

They were lowered because [a sale takes every rare branch at once](sudden-events.md).

| in nodes | `steady`: brokers, clients | the sale: brokers | the loop at its peak, µs | `cliff`: the number, ms |
| --- | --- | --- | --- | --- |
| no traps (kept) | 106, 56 | 33.5, 32.0 | 14.6, 13.5 | 84 |
| the default trap limits | 88, 50 | 32.4 | 13.0 | 123 |

The clients' flags were the same in both rows, so over half of the gain in `steady` is probably the VM's noise. In `cliff` the compilers took twice as much, and four of its five seconds were worse.
The default limits on inlining, in nodes and clients, gave 29.9 and 35.7 against 30.1 and 37.6, and a node was 94 MB larger.

## Wrong guesses

- That the loop could take all of the I/O threads' work, once the pipeline and the queues were gone. Most of that work was the kernel's.
- That reading would cost the loop little more than taking frames from another thread had. That holds without TLS (1 to 2 µs), and not with it.
