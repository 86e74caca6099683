# Relays: a tick, and relays that a machine shares

**Decision.** A busy relay sends each node of its district one frame every 10 ms, which holds its clients' frames as bytes. The answers come back in one frame.
The producers of one machine use the same relay in each district.
Small clusters stay direct: one connection saves about an eighth of the sale's CPU, but loads the loop, and other keys' worst second was longer in three runs of four.

## The problem
On 300 brokers a message cost 4.4 packets at d4f5477, and 3.6 in a skeleton with only the packets and fsyncs. Every packet there passes through a software tunnel, whose cost also grows with a machine's peers.
In the skeleton, sharing relays took other keys' p99 from 63 ms to 39, and a tick took the worst second from 60 to 41 and 48.

By count, a message at full size needs 2.9 packets between producer and relay: the send, the answer, and TCP's acknowledgement of the answer. A connection carries 2.3 sends a second, so nothing can share those.
Raft and pages take 0.3 to 0.55, by the pace of commits. That leaves 0.35 for the relays, if the whole is to be 3.8.

## What each change gains
`./braid sim crowd calm --size 3 --seconds 4 --unshared`, which gives each broker its load at full size. Seed 1, one run each, and each row adds to the one above.
The simulation's other traffic, which stands for the statuses that workers then sent to every node, is 0.36 packets in every row.

| change | packets a message | median, ms | p99 |
| --- | ---: | ---: | ---: |
| d196642b | 4.83 | 27 | 61 |
| one frame for a turn's requests, and one for its answers | 4.81 | 26 | 58 |
| a busy relay is told what was read after 24 ms, and not 4, so that this goes with the answers | 4.62 | 26 | 57 |
| a tick of 5 ms | 4.06 | 28 | 55 |
| **a tick of 10 ms** | 3.89 | 30 | 57 |

The first change saves frames, and the simulation has no cost of CPU. Nor has it a cost for each peer, so it cannot show what sharing gains.

**Why 10 ms, where the skeleton has 5.** The skeleton has one connection for each pair of nodes, and both requests and answers wait for its tick: 200 packets a second each way, and a wait of 5 ms in the mean and 10 at most.
Braid has a connection for each direction, since the leader charges a connection that it accepted to one principal. But a frame's appends join one entry, so their answers are ready together, and need no tick.
One wait of up to 10 ms therefore gives the skeleton's packets and its mean wait, with no shared connection.

## Which relay
A producer ranks a district's nodes by its machine's number (`RelayChoice`), and uses the first that it has not lately given up. So a machine's producers also agree on a failed relay's successor, and go back after a minute or two.

| the machine's number | verdict |
| --- | --- |
| random, for each process | By count, 150 machines give the fullest of 300 relays about 1.7 times its share. Used where the address cannot be trusted |
| its IP address, modulo the district's size, as in d4f5477 | Addresses that are 256 apart all choose one relay of eight |
| its IP address, by Fibonacci hashing | Even for the spacings that we tried. But containers behind a NAT have one address on every host |
| **that, only if the first half of the address is the node's too** | Chosen |

A relay that has half as many producers again as the nodes that answer it asks the excess to choose at random (`Crowding`). That covers a few large machines.

**A wrong guess: that this would cover containers too.** With one address for all, and the full load from the first second (`calm --size 0.5`), three relays had queues of 3.7 s. Their requests to leave waited in those queues, and the run did not recover.
That can still happen if a NAT's own network has the nodes' prefix, and the load starts at its full rate.

## Recovery
`sim crowd` at size 1, on seed 1, before and after. All recovered.

| case | closing p99, ms | longest write | packets | seals |
| --- | --- | --- | --- | --- |
| `cold-start` | 73; 66 | 1,274; 2,349 | 6.41; 5.45 | 3; 4 |
| `lossy-broker` | 63; 64 | 2,075; 2,558 | 6.04; 5.35 | 3; 1 |
| `slow-broker` | 62; 65 | 1,952; 1,888 | 6.05; 5.31 | 3; 3 |
| `lost-zone` | 76; 73 | 2,121; 1,513 | 6.13; 5.36 | 0; 0 |
| `double-load` | 57; 59 | 753; 404 | 5.24; 4.14 | 12; 3 |

## A full node drew questions
`double-load --load-packets 80000 --broker-packets 13000`, on seed 302, still collapsed with the tick: a message then cost 0.5 `Reach`, and as many answers.
Each prompt answer earned its producer a question. Half the nodes were healthy, so they paid for a question about every late send, and all of those went to the nodes that were full.
A relay's window also shrank to 14 requests, which saves no packet now that they share one. The rest waited a second in the relay, were refused, and came again.

These runs are from before brokers stopped giving way in such a surge. One run each.

| change | sends waiting after second 7 | in the end |
| --- | ---: | --- |
| none | 67,700 | 281,000 after second 12 |
| queueing narrows the window to 64 KB at least | 57,400 | not run |
| a prompt answer earns a sixteenth of a question | 7,500 | Not run. With the window it failed `LostRelaysTest`: a lost zone needs many questions at once |
| **after a question that found nothing wrong, 16 prompt answers earn none** | 12,100 | closing p99 2,898 ms, longest write 5,684 |
| that, and the window | 9,600 | recovered: closing p99 72 ms, longest write 2,097 |

With both, `cold-start`, `lossy-broker` and `lost-zone` recovered on seed 2, with longest writes of 2,391, 2,914 and 1,539 ms. `lossy-broker` on seed 1 had 4,335, since its leader left in the fifth second.

**The window's floor was a wrong guess, and was taken out again.** It costs no packets, but it does cost bytes: 47 relays then filled a narrow leader's link ahead of its heartbeats, and `ReliefTest` saw an election.
It failed too if a window only kept 64 KB that it had earned, and passed on its one seed with 16.
Without the floor, and with brokers no longer giving way so readily, seed 302 recovers: closing p99 62 ms, longest write 2,298, and 4.64 packets in the surge against 4.92 before it.
So do `cold-start`, `lossy-broker`, `lost-zone` and `double-load` on a fresh seed, 78, with longest writes of 1,744, 2,050, 2,648 and 493 ms.

**A stale queue excused silence.** After two slow trips, a relay told producers that a silent node was only behind, however long ago those trips were. So a lossy relay kept its sends.
The excuse now runs from when the node last spoke (`RelaySilenceTest`).

## TCP's own acknowledgements
On 300 real brokers, 87d2dddb sent 4.02 packets a message, and the skeleton 3.62. The relays' own were 0.26, against the skeleton's 0.29.
By subtraction, brokers sent clients 0.25 bare acknowledgements a message, where the skeleton sent 0.06; and clients sent 1.0, against 0.94.
Once an answer takes over 40 ms, Linux stops delaying that connection's acknowledgements. The skeleton turns `TCP_QUICKACK` off after each write, and now `RawSocket` does too.

| packets a message, on one machine; one run each | without | with |
| --- | ---: | ---: |
| 600 producers, at 2.3 sends a second on each connection | 4.51 | 4.25 |
| the peak of `flash-sale` | 2.08 | 1.88, 1.87 |

It costs a system call for each write, and keeps Netty's channel on the heap. It has not run on many machines.

## Slow relays that are kept
In that run the median was 38 ms and a typical second's p99 102, against the skeleton's 25 and 60. A commit took 17.9 ms in the mean.
The four brokers with over 35% of their CPU stolen lost most of their packets. Those with 15 to 28% kept two thirds or more: a producer judges a relay by its quickest trip, which stalls do not move.

[A patch](trials/relays/slow-relays.patch) has a relay compare its round trips with its district's, and ask an eighth of its producers to leave in each half second while it is slower.
**It showed no gain, and has not landed.** With stalls of 15 ms (`calm --stall-ms 15 --seconds 14`, seed 1) the closing p99 was 150 ms with it, and 153 without.
That model stalls clients and leaders too, and the patch asked only 483 times. It also asked 516 times after a lost zone. It has no test, and has not run on many machines.

## One connection while a key is split
While leaders are busy, a producer whose split keys' sends are 1 to about 30 ms apart sends through one random node. That node holds an acknowledgement for up to 8 ms while others are owed.

These are runs of `flash-sale` with 9 s at the peak, on 32 cores. Each row is one pair, direct and then relayed, on one seed. All were safe. CPU is of brokers, producers and workers in the last seconds of the peak.
The first five rows shared a machine. The rest shared another, and have the commit pace of 8 ms.

| what is relayed; the linger | CPU, µs a message | packets | busiest loop, % | other keys' worst second, ms | their median second | hot p99 |
| --- | --- | --- | --- | --- | --- | --- |
| split keys; 12 ms; TCP's quick acknowledgements | 69.9; 62.6 | 2.08; 1.35 | 72; 87 | 113; 84 | 21; 36 | 61; 120 |
| split keys; 12 ms | 68.0; 63.8 | 1.88; 1.35 | 74; 86 | 168; 93 | 27; 43 | 65; 124 |
| … on 16 cores | 52.5; 52.2 | 1.71; 1.23 | 57; 58 | 2,818; 569 | 494; 303 | 1,614; 2,671 |
| … with TLS | 82.7; 83.9 | 1.86; 1.38 | 87; 93 | 218; 258 | 98; 112 | 200; 2,589 |
| all keys; 20 ms | 69.8; 58.7 | 1.87; 1.01 | 73; 87 | 76; 50 | 24; 28 | 54; 52 |
| all keys; 16 ms; a wider window | 72.7; 59.0 | 1.85; 1.12 | 76; 85 | 93; 166 | 31; 29 | 58; 85 |
| … another seed | 64.4; 55.1 | 1.86; 1.10 | 65; 80 | 50; 40 | 24; 26 | 43; 47 |
| … on 16 cores | 53.6; 53.7 | 1.71; 1.00 | 61; 62 | 524; 745 | 307; 451 | 2,146; 1,991 |
| … with TLS | 78.4; 71.1 | 1.84; 1.13 | 86; 93 | 154; 225 | 50; 55 | 144; 154 |

**The last design is [kept as a patch](trials/relays/one-connection.patch).** It saves 7 to 14 µs unless CPU is short; the run with 14 had a noisier baseline. But other keys' worst second comes first.

- **It moves work to the thread that has least to spare.** It saves 5 to 7 µs on the threads that write sockets, and adds 2 to 3 on the loop. Try it again once a node has several loops.
- **The relay's window probably caused the hot key's 2.6 s.** A link carries about 4.5 MB of weight a second, so 128 KB allows a round trip of 28 ms. The patch lets the window follow the rate, up to 1 MB.
  That was not timed by itself. By the same count the window limits a hot leader at full size once trips queue.
- **It is not finished.** A relay that is cut off holds sends for 109 ms in the simulator, and would hold quiet keys' too. It fails cases of `LingeringTest`, `SplittingTest`, `ReliefTest` and `RelayWindowTest`, and its documents are of the first design.
- **A wrong guess:** that quiet keys could stay direct for almost nothing. Their connections fall idle, so by count each of their sends then costs three packets.

Both patches are against the code from before the window's floor was taken out.
