# The gRPC API: a stream is an ordinary client inside a node

**Decision.** A `Produce` stream is one copy of a named producer, and a `Consume` stream is a Java worker whose handler is a round trip.
The gateway dials the nodes as any client does, on behalf of its caller, so it has no rules, quotas, ordering or retries of its own, and stores nothing.
A batch carries its lease, translated to the client's clock.

**Problem.** Only Java could use Braid. Its client is 5,000 lines of routing, windows and leases, which nobody should port.

## Options

Only the chosen ones were built.

| question | chosen | instead of | because |
| --- | --- | --- | --- |
| How to act as the caller | A hello with the node's certificate and `on-behalf-of:NAME` for a token | Passing the caller's token on; or calling the broker's `Session` in memory | The first cannot serve a certificate. The second reaches only one node. Nodes already trust each other, and the change to the rules is three lines |
| Once, across a gateway's death | The client numbers its records, under a name or a random session | An anonymous producer in the gateway | Only that gateway's memory would know where a send had been |
| Consuming | The gateway runs the whole worker, and sends each call's batch | Sending pages, leases and revocations down, as first designed | That would put the scheduler, bisection and progress in every language. This costs a round trip for each batch, and leaves a worker of 100 lines |
| Memory | A budget of its own, shared among principals like the node's | Charging the node's account | A principal at its limit in the gateway would stop the node from reading the appends that free it |
| Netty | `grpc-netty`, on the threads that run the producers and workers | `grpc-netty-shaded` | gRPC 1.85 is on Netty 4.2, as we are. A message changes thread nowhere in the gateway, and TLS and its reloading are the node's |
| A dead gateway, seen from a producer | No acknowledgement for 2 s, doubling | Heartbeats | A gateway that is cut off from the cluster still sends heartbeats |

## Two clocks that are never compared

**A batch that arrives late** must not be handled, for its slice may have moved. Each request carries the client's monotonic clock. If reading S arrived at the gateway's time G,
and the lease ends at L, then the client may begin until S + (L - G). Any delay, in either direction, only makes that earlier.

**A request that arrives late** could store a second copy, since a session is forgotten after 10 minutes. The first design missed this: a gateway that is frozen for longer wakes up,
reads the request from its socket, and gives it a fresh deadline. So each request echoes the gateway's latest stamp, and one over a minute old ends the stream.

## A sale through it

`small-sale` is the main job at a tenth: 3 nodes, 200 producers and 12 workers, all on one VM of 8 cores. `--target grpc` drives it through Java stubs.
Every run is here, and the checker found every one safe. Times are p99 in the worst second, in ms; CPU is the nodes', in seconds for a million messages.

| run | other keys | hot key's delivery | CPU | CPU stolen, % |
| --- | --- | --- | --- | --- |
| Java client, 25,000/s | 27 | 30 | 102 | 5 |
| gRPC, 25,000/s | 28, 27 | 31, 31 | 162, 160 | 1, 0 |
| gRPC, 25,000/s, and on through the merge | 29 | 32 | | 1 |
| Java client, 12,000/s | 11 | 11 | 141 | 1 |
| gRPC, 12,000/s | **77**, 15, 26 | 37, 15, 24 | 349, 223, 224 | 2, 0, 0 |
| Java client, TLS, 25,000/s | 30 | 27 | 94 | 0 |
| gRPC, TLS, 25,000/s | **70, 105, 53, 232** | 115, 113, 72, 360 | 200, 190, 190, 196 | 9, 7, 0, 6 |
| gRPC, TLS, 12,000/s | **188, 115** | 268, 123 | 336, 346 | 23, 13 |

The gateway adds about 60% to the nodes' CPU, and with TLS doubles it. A message takes 5 packets and not 2.8, because a small producer cannot batch on its way to the gateway.
At 25,000/s with TLS, nodes and clients want over 7 of the 8 cores, and at 12,000/s the host was crowded. Promise 6 was missed in every TLS run, and none was on a machine with room.
The 77 ms was in acknowledgements alone, in a VM's first run, and is not explained.

| the hot key's leader, which is a third of the clients' gateway, is | longest write, s | other keys, ms |
| --- | --- | --- |
| killed | 0.5 | 2,146 |
| frozen, at first | 4.4 | 4,391 |
| frozen, once a gateway asked only its own node for maps | 2.9, 3.5, 2.8 | 2,687, 3,244, 2,605 |

**A wrong guess:** that all promises would hold. Promise 6 says that a failure affects only the keys that the failed node led, but a gateway's workers hold slices of any key until their leases end.
A node that is only a gateway would not change that.

With the port off, a node loads none of gRPC's classes and starts no thread for it. Its jars are 7 MB, and their directories add 0.6 MB to the heap.

## What is left

- The gateway's threads take sockets in turn, and not principals, and they also run TLS handshakes. A flood delays the gateway's other clients, though not the node.
- Each stream has its own connections to the nodes, as a Java client has. Streams of one principal could share them.
- Protocol Buffers parses a whole request before its records are counted. A megabyte of empty records is tens of megabytes of garbage, for one request on each thread at a time.
- A client's 60 s deadline is on its monotonic clock. If that stops for over 10 minutes, as in a suspended machine, an unnamed producer's resend may store a second copy, with the same ID.
- The gateway has no metrics of its own, and the warm-up does not rehearse it.
- The simulator does not run the gateway, only the cores that it is made of.
