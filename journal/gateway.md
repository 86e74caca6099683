# The gateway: a stream is an ordinary client inside a node

**Decision.** A `Produce` stream is one copy of a named producer, and a `Consume` stream is a Java worker whose handler is a round trip.
The gateway dials the nodes as any client does, on behalf of its caller, so it has no rules, ordering or retries of its own, and stores nothing.
A batch carries its lease, translated to the client's clock.

**Problem.** Only Java could use Braid. Its client is thousands of lines of routing, windows and leases, which nobody should port.
A first form of this was built in d4f5477, and never released. Trials of it found five bugs, which shaped the `.proto` below.

## Options

Only the chosen ones were built, unless a row says otherwise.

| question | chosen | instead of | because |
| --- | --- | --- | --- |
| How to act as the caller | A hello with the node's certificate, and `on behalf of NAME` for a token | Passing the caller's token on; or calling the broker's `Session` in memory | The first cannot serve a certificate. The second reaches only one node. Nodes already trust each other |
| Once, across a gateway's death | The client numbers its records, under a name or a random session | An anonymous producer in the gateway | Only that gateway's memory would know where a send had been |
| Consuming | The gateway runs the whole worker, and sends each call's batch | Sending pages, leases and revocations down | That would put the scheduler, bisection and progress in every language. This costs a round trip for each batch |
| Memory | A limit of its own, which `HeapBudget` scales with the node's other buffers | A fixed third of the heap, as in d4f5477; or the node's own queues | The first was outside the budget. With the second, a full gateway would stop the node from reading the appends that empty it |
| Netty | `grpc-netty`, on the threads that run the producers and workers | `grpc-netty-shaded` | A message changes thread nowhere in the gateway, and TLS is the node's |
| A dead gateway, seen from a producer | No receipt for 2 s, doubling | Heartbeats | A gateway that is cut off from the cluster still sends heartbeats |
| Python's core | Threads, with a thin `asyncio` face | `grpc.aio` alone, as in d4f5477 | There a handler that called a blocking database driver stopped the heartbeats |
| Headers | A repeated field | A map | A JavaScript object cannot take the name `__proto__` by assignment |

## Two clocks that are never compared

**A batch that arrives late** must not be handled, for its slice may have moved. Each request carries the client's clock. If reading S arrived at the gateway's time G,
and the lease ends at L, then the client may begin until S + (L - G). Any delay, in either direction, only makes that earlier.
L is capped at G + 2 s, so the gateway can return a silent client's slices as soon as it gives the client up, and need not let a second lease run out.

**A request that arrives late** could store a second copy, since a session is forgotten after 10 minutes: a gateway that is frozen for longer wakes up,
reads the request from its socket, and gives it a fresh deadline. So each request echoes the gateway's latest stamp, and one over a minute old ends the stream.

## The five bugs of d4f5477

| bug | cause | cure | test |
| --- | --- | --- | --- |
| **Loss.** After a split, four of four messages of a cloned, unnamed producer were acknowledged and never stored | Clones share a session and a counter, and the gateway believed a presumed duplicate | For a session it looks for the whole ID in the lanes, and otherwise ends the stream. Numbers come from the microsecond clock, and IDs have fingerprints | `GrpcIT` |
| A worker never got a batch that took over 2 s to arrive | The link looked silent, and the lease had ended on arrival | Batches come in parts of 32 KiB, and a late one is renewed, not resent. Likewise the gateway says `working` while a large request arrives | `GrpcIT`, and each client's slow link |
| 28 idle workers filled a gateway, and shut out producers | Each reserved its whole buffer, in the account that producers used | A worker is charged for what it holds, and a page that does not fit is dropped, for its leader to resend. Producers have their own account | `GrpcCrowdIT` |
| One `CancelledError` stopped a Python worker | It is no `Exception`, so no result was sent | Every call ends with a result | `test_client.py` |
| The TypeScript package failed on import | Its `.proto` was a link, committed as text | There is one `.proto`, and the tests use only the installed packages | `clients/test` |

Two cheaper cures for the clones fail. A new session for each stream does not help, since a clone cannot know whether its last write on the old stream arrived.
Refusing every presumed duplicate would fail honest producers whose gateway died at a split, which is when a gateway is most likely to die.

Each of the first four tests was seen to fail with its cure taken out.

## What the check and a reading found

The timetable `grpc` kills and freezes each gateway at a seal. All runs had three cores of a busy machine, where the check asks for five.

| run | messages | lost, stored twice or out of order | longest write |
| --- | --- | --- | --- |
| First | 209,150 | 0 | **29 s** through gRPC; and 5.9 s for any client in a fault during which the machine stalled |
| After the search was mended | 161,563, of which 60,129 through gRPC | 0 | 1.3 s after a kill, 2.9 s after a freeze |
| On 8f408fb1, at a load of about 65. **It failed** B14 and B16, and one sale of four was not split | 290,220 | 0 | **29.9 s.** Native producers waited too, and the probe saw stalls throughout each wait that the report lists. It was not traced |

**A wrong guess:** that the 29 s came from the order in which lanes were searched. Newest first is better, and was kept. But the cause was that a read past a lane's end did not give the end,
so the search began at 2^63 and doubled its way down, in over 50 calls for each lane. It showed only when the windows were made to grow fourfold, overflowed, and failed `GrpcIT`.

A quarter of the heap was first the whole limit. But gRPC keeps half-read requests in direct memory, of which a node has 256 MiB whatever its heap. The limit is now also half of that.

## The cost

`bench/gateway/run` gives one producer and one worker in each language the same steady load, in turn, on three local nodes. Java uses the native port.
These are medians of the three rounds of `bench/gateway/run 3 5`, without TLS. The nodes and the client had three cores of a **busy, shared machine**, so the latencies are rough.
Times are in ms, and include the client's own. CPU is all that the three nodes used.

| load | client | receipt, p50 and p99 | delivery, p50 and p99 | delivery p99, worst round | CPU for a message |
| --- | --- | --- | --- | --- | --- |
| 20 bytes, 5,000/s | Java | 5.2, 8.5 | 5.3, 8.7 | 23 | 220 µs |
| | Python | 8.0, 34 | 7.9, 18 | 48 | 271 µs |
| | TypeScript | 6.1, 14 | 6.1, 14 | 23 | 258 µs |
| 10 KB, 500/s | Java | 3.3, 11 | 3.5, 12 | 21 | 2.1 ms |
| | Python | 4.2, 9.7 | 4.4, 11 | 43 | 2.5 ms |
| | TypeScript | 3.0, 8.5 | 3.1, 9.1 | 92 | 2.1 ms |
| 1 MB, 10/s | Java | 6.6, 14 | 8.0, 19 | 123 | 29 ms |
| | Python | 13, 22 | 18, 30 | 160 | 40 ms |
| | TypeScript | 13, 27 | 16, 33 | 33 | 39 ms |

One round of `bench/gateway/run 1 3 20@50000 10000@4000` gave heavier loads to the same cores. Each cell is the delivery p50, and the CPU for a message.

| load | Java | Python | TypeScript |
| --- | --- | --- | --- |
| 20 bytes, 50,000/s | 7.8 ms, 30 µs | 3.4 s, since it fell behind; 67 µs | 18 ms, 29 µs |
| 10 KB, 4,000/s | 6.3 ms, 359 µs | 130 ms, 495 µs | 20 ms, 414 µs |

The aim was under 10 ms and under twice the CPU. Medians meet both. At 1 MB the p99 is 8 to 15 ms above Java's, which misses it.
At these light loads most of the nodes' CPU goes on syncs and replication, which flatters the ratio. Under the heavier loads both clients missed the 10 ms, and one Python process could not both send and handle 50,000 a second.

## Its memory

A principal's producers have one account in [the gateway's memory](../docs/grpc.md#limits), and its workers another. An account may hold twice what is free, so a lone one gets two thirds.
A stream costs 32 KiB, and then what it holds: records without receipts, or twice the pages read ahead, and any outputs that are not committed. By default that is room for about 2,700 idle streams of one principal. A worker has two or four more streams while it is vouched for.
A group's pages leave room for other groups', and a topic's records for other topics'. When an account is full, producers are slowed, pages wait at their leaders, and new streams get `RESOURCE_EXHAUSTED`, on which clients try the next gateway.
The whole limit shrinks when the node's state needs the heap. The gateway's threads also run its TLS handshakes, and take sockets in turn, not principals.

## What is left

- Each stream has its own connections to the nodes, as a Java client has. Streams of one principal could share them.
- A TypeScript handler that blocks the event loop for over 2 s loses its batch each time, and is only warned of. Heartbeats from a worker thread would cure that.
- The simulator does not run the gateway, only the cores that it is made of. The warm-up does not rehearse it.
- `mypy` checks the Python client without stubs for `grpcio` and `protobuf`, which were not to be had where it was built.
