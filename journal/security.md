# Security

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

## Nobody acts as another

- **Nodes.** A connection may speak as node 2 only if it showed node 2's certificate. Before it sends anything, a client checks that
  the other end has a node's certificate for the host that it dialled.
- **Relays.** The node that a client is connected to checks the rights for each write that it relays, and for each request in a tunnel. The far node checks them again, by its own rules.
  If only it refuses, a send or a worker waits. A node with old rules still goes by them in the lanes that it leads.
- **Producers and workers.** Ledgers drop duplicates by ID, so a forged ID could make a real payment vanish. A message's ID therefore holds
  a hash of the message, and its producer's ID. That is derived from a secret that never leaves TLS: the top 63 bits of SHA-256 applied 256
  times, or 1 if they are 0. A connection shows the secret (`Prove`), and may then use that ID and no other.
  A worker's connection joins one group, and moves the progress of no other.

A refusal names a topic only if the client gave that name, or may see the topic. Refusals after the handshake are counted (`access.denied`, `access.deferred`). Tokens, keys and secrets are never logged or stored.

Forging one given ID takes about 2⁷¹ hashes; forging any one of 12,000, about 2⁵⁷. A forger who may produce to its topic can then [stop that producer](bugs/forged-id.md), if it is named or a gateway's, or the cluster is in format 4.
To give a message the ID of one of that producer's takes 2⁶⁴ more, and cannot begin until that one has been sent.

## Every bound

A *stranger* is a connection that has not yet proved a name. The bounds on strangers and principals apply only to a node with credentials. `max-connections` always holds, but for [16 that are kept for operators](../docs/monitoring.md#a-full-node).

| what | bound |
| --- | --- |
| strangers | 1,024 at once, on threads of their own. Each gets 5 s and one frame of 1 KiB. At the limit, the address with the most connections loses one. |
| strangers at the HTTP port | 512 at once, on threads of their own. Each gets one request and 5 s, not counting time for which the port is behind. Principals that may `observe` have 128 other places. |
| a principal's connections | eight ninths of those that others leave, out of `max-connections`. A tunnel counts as two on the node that carries it, and as one on the node that it reaches |
| a principal's topics, lanes and groups | eight ninths of what the others leave, unless it administers `*`. [A quota](../docs/security.md#quotas) lowers that |
| a principal's calls | 5,000 maps or 200 other calls a second, on each node |
| a connection's requests | 5,000 a second, or 500 once its principal's make 50,000; then it is closed. Progress counts a tenth, and allowed appends nothing. |
| a principal that floods | after five of its connections are closed in a second, it may not connect for a second |
| a principal's share of the node's thread | equal to that of each other principal with requests waiting, by the time that they really take to read, decrypt and handle, relayed ones included. Its sockets are read only in its turn |
| requests that a front has read ahead | 256 KiB and one request for a principal on each front, as much for its relays, and 32 MiB for the node |
| a request | 3,072 bytes in a string, 4,096 items in a list, 1,024 bytes in a key or sub-key, 128 headers |
| replies on the heap | past 32 MiB for the node, no page, map or report is built until they have been written |
| lanes, open or sealed | 8,000 for each log or each node, whichever are fewer, and 60,000 in all; fewer if a zone is small, or a node's heap has no room. Groups times lanes: 16,000 for each log. Only hot lanes may split past these, by a quarter |
| requests that wait in relays and tunnels | an eighth of the heap, and half of that for one principal |
| half-sent requests, unread replies | 64 MiB and 128 MiB for the node; then the longest stalled is closed. The first 48 MiB of requests are spared while they move |
| all buffers on the heap | what committed state leaves of 85% of the heap, and at least a tenth of it: their limits shrink alike |

Strangers who share an address with honest clients compete with them to connect, and so do strangers at over a thousand addresses (500, at the HTTP port).
