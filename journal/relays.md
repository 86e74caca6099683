# Relays: on the I/O threads, one for every ten nodes

**Decision.** From 20 nodes, a producer uses one relay for every ten nodes, the same ones as its machine's other producers, and replaces one that is slow.
Relays run on the I/O threads, and give each principal its own queue and window. A busy leader keeps connections open to the 41 nodes among which it would split.
Smaller clusters stay direct: sending only the hot key through a relay won in the skeleton, and lost in Braid for the second time.

The skeleton is a C program with Braid's packets and fsyncs and nothing else. The runs on separate machines are in [the runs of the tenth](runs/tenth.md).

## Where a relay runs
A relayed append crossed the relay's loop twice, behind its Raft work. All principals shared one queue to each leader, so 16 MB/s of junk made others wait 20 s.

| option | verdict |
| --- | --- |
| A relay thread with its own connections, and its own copy of the rules | Not built. Two authorizers to keep alike, and a second connection for each producer |
| **On the thread that reads the socket, with a permit from the loop** | Chosen. The permit is a topic and a producer ID. Whatever it does not cover goes to the loop, which refuses, charges and throttles as for any request |
| For fairness, a connection for each principal | Not built. It needs no new mechanism, but with a certificate for each producer nothing would be batched |
| **A stream for each principal on one connection** | Chosen, as in HTTP/2. The leader reports a batch as taken only once it is handled in that principal's turn, so a flood slows only its own window |

The I/O thread itself has no fair queue, and at first read a flooding socket for thousands of frames at a time. Now a principal's sockets wait for the next turn after 1,000 relayed frames.
Beside `SharedRelayIT`'s flood, on 8 cores, twice each in turn, that cut the honest p99 from 328 and 153 ms to 84 and 107 through the same relay, and from 187 and 214 to 44 and 50 direct.

A request that goes by the loop can be overtaken by the next, which costs one retry. That happens as a connection starts, when rules change, and in an overload.

## Which relay
- **Districts of ten.** Up to 32 nodes were direct before, and 64 had districts of two, whose links carry too little to batch.
- **By the machine's IP address, modulo the district's size.** A hash would be simpler to defend, but 150 machines hashed onto 10 relays give the fullest 1.7 times its share.
  Consecutive addresses spread evenly; scattered ones are no worse than a hash. Only 200 producers of a thread share, so a few large machines do not overload a few relays.
- **The spare is the next district's relay**, which keeps idle connections to this district. A second relay in each district would double 600,000 connections; this adds ten to each node.
- **Outlier ejection.** The first run of the tenth had a broker with half its CPU stolen. As a leader it shed its lanes, but as a relay it lost nothing, so no timeout replaced it, and a write waited 16 s.
  A producer now leaves a relay if 40% of the nodes behind it answer late, and that is twice its other relays' share. It tries it again after a minute. It cannot tell two slow relays of two from a slow uplink.
  The first version counted answers, not nodes. One leader with three hot lanes then made its whole district look slow, producers replaced relay after relay with a TLS handshake each, and a write waited 14 s.
- **One I/O thread on four cores.** Each thread has its own links, so two made 200,000 packets a second between relays. One cut all packets at 150,000 messages a second from 698,000 to 625,000.
- **A relayed send has its own minimum RTT**, and a relay says how long it held a reply. Otherwise the extra hop passed for a queue, and every leader asked for the longest linger.

## Only the hot key through a relay, on six brokers
`flash-sale` in the skeleton, on 8 cores, 10 s at the peak. One run each. Relays flush every 4 ms, and gather replies for 10 ms unless stated.

| pattern | writes a message | CPU, s per million | quiet keys' worst second, ms | hot p99 |
| --- | ---: | ---: | ---: | ---: |
| direct; the sale lingers 20 ms | 1.35 | 28.1 | 274 | 218 |
| **direct, but the sale through one relay** | 0.79 | 21.1 | 17 | 37 |
| one district | 0.72 | 20.1 | 21 | 35 |
| … lingering 10 ms | 0.96 | 20.3 | 20 | 25 |
| … replies not gathered | 1.06 | 21.6 | 25 | 36 |
| … no linger | 1.69 | 27.9 | 86 | 68 |
| two districts | 0.98 | 22.5 | 31 | 39 |

So we built the second ([the patch](trials/batch-relay/second-try.patch)). In Braid, on 32 cores, one short run each, all safe:

| | packets a message | CPU, brokers + clients | the number, ms | hot p99 |
| --- | ---: | ---: | ---: | ---: |
| direct | 2.14 | 39.2 + 42.3 | 32 | 49 |
| through a relay (profiled; another machine) | 1.34 | 40.3 + 37.4 | 219 | 221 |
| TLS, direct | 2.01 | 43.9 + 45.4 | 59 | 86 |
| TLS, through a relay | 1.26 | 44.3 + 40.6 | 73 | 218 |
| 18 cores, direct | 1.06 | 28.5 + 32.8 | 112 | 261 |
| 18 cores, through a relay (another machine) | 1.16 | 28.1 + 32.9 | 2,572 | 5,734 |

It saves 37% of the packets and 5% of the CPU: in Braid, decoding and queueing a message once more costs about what its packet did.
These runs came before the separate minimum RTT, so the linger ran up to 200 ms, which spoils their latencies but flatters their CPU. They were not repeated.

## Warm paths for a split
A split asked up to 41 of the 64 quietest logs, over new connections. Keeping those 64 warm would put 190 connections on each, and change with every ranking.
So each leader with traffic keeps the 41 nodes that follow it by ID, in both directions, and a split prefers the quietest among them. Their answers still bring their true loads.
Dials to those logs' followers, and a worker's to a child's leader, can still be cold. The first hold nothing up; the second delays only the split key's deliveries.

## Not built
One connection for each pair of relays, with replies on the same tick, as in the skeleton. Braid has one for each direction, which by our count is about 0.15 packets a message at the tenth, and 0.35 at full size.
Replies would then cross the leader's relay too, and wait 2.5 ms more.

## Wrong guesses
- That sharing relays and a tick would be enough. The skeleton has no timeouts to mislead and no lanes to shed, so a slow machine only made it slow.
- Two new tests passed without their fixes: one split on the controller's node, which talks to everyone, and one relay was so slow that a timeout caught it. Both now fail without them.
