# Security

**Decision.** A producer's or worker's ID is a hash of its secret, so nobody can send under another's.
Handshakes have threads of their own, and a principal's connections share one budget.
Rules are a file on each node, so they work without the controller.

**The problem.** A payments broker cannot be open to its network. Three things make that harder here than usual: a
ledger drops duplicates by an ID that the client chooses; 12,000 producers each dial every node; and the broker is one thread.

## Whose ID is it?

Whoever can store a message under another producer's next ID makes a ledger drop the real one. An ID has 63 bits, and `send` must
return it before any node is asked.

| option | why not |
| --- | --- |
| Nodes remember who first used an ID | Each node and lane would have to agree, for as long as any ledger remembers. |
| The top 16 bits name the principal | That leaves 47 random. A million producers of one principal then collide by accident with odds of 1 in 280, and a collision loses money. |
| A node issues the ID, with a MAC | A round trip before the first `send`, and a cluster-wide secret to keep. |
| **The ID is a hash of the client's secret** | Chosen. No state, all 63 bits, and it also keeps one principal's producers apart. |

A plain hash would let someone forge any one of 12,000 IDs in 2⁴⁹·⁵ tries, about half a day of one graphics card. So it is hashed 256 times, once
for each connection. An append then costs a comparison of its ID, its topic and the rules' version with those of the last.

## Strangers

A handshake costs far more than a message, so handshakes have threads of their own (`TlsAcceptor`), and use BoringSSL where it loads.
The usual rule for a full waiting room is to drop the oldest. A crowd of honest clients would then all be dropped half way, so
within one address the newcomer is turned away instead, and tries again. Neither choice was measured against the other.

## A wrong guess

We first limited each connection to 50,000 requests a second. `SiegeIT.floodsOfRequestsAreCutOff` sent 32 flooders. Each could stay
near the limit, or come straight back. They kept the loop 70% busy, the node ran out of socket buffers 1,306 times, and we stopped the test after 110 s.
A limit on one connection means nothing when connections are free. Now a principal's connections share a budget, a principal that keeps
flooding may not reconnect for a second, and a connection that is being closed is no longer read.

## Left out

Rules are a file on each node, not entries in the controller's log: they work when the controller does not, and operators already
have ways to ship files. The price is that nodes can disagree for a while. The rest is listed in [security](../docs/security.md).

## A crowd on two cores

On two cores `SiegeIT.twelveThousandHonestProducersMayComeAtOnce` missed its 90 s. We guessed at the lobby's evictions, wrongly.
Counting showed about 45,000 dials in 33 s and **no producer in**. All began at once, shared the processor, passed their 2 s of
patience together and began again; and a link that had been given up on still finished its handshake, to say goodbye.
No one handshake was at fault. It takes about 2 ms, both ends together, and the largest part is the post-quantum key exchange, which we keep.

| change | 12,000 producers and their node on two cores, profiled, on a busy machine |
| --- | --- |
| `HandshakeLimiter`: 32 handshakes at a time with a node, the newest first; closing breaks one off | in after 47 s |
| `MapFetcher`: producers that start together share the fetch of their map, and so dial once and not twice | 33 s, with 12,300 dials; and back 58 s after the node was killed |

That paces one process. With 300 threads on other cores standing for 300 machines, a node on one busy core let in 62 and then
nobody. The `HandshakeThread` begins one handshake a turn, so that those begun are finished, and the same node let in a steady 40 a second.
On two cores the crowd was in after 25 s without it and 32 s with it, one run each: we took the one that does not stop. Either way it
dials some 200,000 times, since a client that is turned away is back within a second.

## What TLS costs a message

CPU by thread at 100,000 messages a second from 2,000 producers, in samples of 5 ms over 8 s. The host stole 4% of the plain run and 12 to 18% of the other.

| threads | plain | TLS |
| --- | --- | --- |
| nodes' I/O | 5,068 | 8,096 |
| producers' loops | 5,234 | 7,791 |
| nodes' loops | 4,533 | 4,751 |

So the cost falls on the threads that hold thousands of sockets, each touched for one small record. In `flash-sale` those take
14 cores and leave 7 idle, and half as much again is those 7. We infer that the machine itself is what saturates.
A quarter of the extra was Netty's pipeline on the way out. `DirectWriter` now encrypts small writes itself, which took that part from 1,018 to 433
samples in the nodes and from 670 to 165 in the producers: 7% of each. Much of what is left is in the TLS engine, at about
4 µs a record however small. Four I/O threads a node, in place of two, spent twice as much on waking, so the default stands.
