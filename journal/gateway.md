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

The cost is in [the manual](../docs/grpc.md#cost). The aim was under 10 ms and under twice the CPU. Medians meet both. At 1 MB the p99 is 8 to 15 ms above Java's, which misses it.
At these light loads most of the nodes' CPU goes on syncs and replication, which flatters the ratio. Under the heavier loads both clients missed the 10 ms, and one Python process could not both send and handle 50,000 a second.

## What is left

- Each stream has its own connections to the nodes, as a Java client has. Streams of one principal could share them.
- A TypeScript handler that blocks the event loop for over 2 s loses its batch each time, and is only warned of. Heartbeats from a worker thread would cure that.
- The simulator does not run the gateway, only the cores that it is made of. The warm-up does not rehearse it.
- `mypy` checks the Python client without stubs for `grpcio` and `protobuf`, which were not to be had where it was built.
