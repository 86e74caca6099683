# A quiet message's packets and waits, at full size

**The problem.** [On 300 brokers](full-size-runs.md), a message cost 4.02 packets against the skeleton's 3.62. Other keys' median and typical p99 were 38 and 102 ms, against 25 and 60.

**What we found.** No tick or pace makes the tail: stalls do. Producers now question their relays less, which saves 0.05 packets. **Nothing here brings the p99 to 75 ms.**

## Packets
`./braid sim crowd full-load --counts` gives each broker its load and lanes at full size. We chose its stalls and latency to resemble the real run; the frames were not fitted.
The simulated columns are of seed 1, before any change below. Figures are for each message.

| kind | real frames | simulated packets | TCP's bare acknowledgements of them | in the skeleton? |
| --- | ---: | ---: | ---: | --- |
| `Appends` | 1.00 | 1.01 | 0.07 | yes |
| `Acks` | 0.99 | 1.00 | 0.83 | yes |
| `Relayed`, `RelayedBack` | 0.26 | 0.33 | 0.00 | yes |
| `Deliver`, `Progress` | 0.17 | 0.15 | 0.02 | yes |
| Raft | 0.07 | 0.07 | 0.02 | yes |
| `Reach`, `Reached` | 0.05 | 0.06 | 0.03 | no |
| `Status`, `Lease` | 0.03 | 0.03 | 0.01 | no |
| `Ping`, `Echo` | 0.02 | 0.03 | 0.02 | no |

So frames that the skeleton lacks are about 0.17 of the 0.40. The rest was bare acknowledgements: Linux sends one when an answer takes 40 ms, and then one for the next request too.
The simulation has only the first kind, and [`TCP_QUICKACK`](relays.md#tcps-own-acknowledgements) now prevents the second. By count we expected about 3.8 in the next run. [It gave 4.08](full-size-runs.md#the-run-of-f3377538), while its cold start was still clearing.

## Waits
Traces of the same run, in mean ms:

| messages that took | producer | network | relay's tick | queue | commit | gate | way to the worker |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 30 to 40 ms | 0 | 6.1 | 7.4 | 6.3 | 9.9 | 0 | 4.2 |
| 50 to 100 | 0 | 22.1 | 7.2 | 8.3 | 12.7 | 0 | 12.0 |
| over 100 | 0 | 52.2 | 7.1 | 10.2 | 14.5 | 0 | 25.8 |

By reading both programs, the skeleton has the same waits:

| wait | Braid | skeleton |
| --- | --- | --- |
| a relay's tick | 10 ms, on the way out | 5 ms each way |
| a commit | one entry in flight, at least 4 to 8 ms apart; any two syncs of three, each on its log's thread | the same, 6 ms apart |
| a relayed send's linger; hops to a worker | none; one | the same |
| a broker's nap; a client's | up to 1 ms; 1.5 | 1.5; 0.5 |
| hand-overs besides the disk's | to a producer's loop, to a handler, and to an I/O thread for over 32 sockets | none |
| collections | about 7 ms a second on one broker that we read | none |

We did not find the real median's other 13 ms. Braid's machines were 51 to 53% busy and the skeleton's 35 to 39%, so we suspect that each hop waits for a core. The next run's traces can show that.

## Each change by itself
`full-load --seconds 8 --lanes 212`, seed 1, one run each. Latencies are the means of seconds 2 to 8, and packets are of the last three.

| change | median | p99 | packets | verdict |
| --- | ---: | ---: | ---: | --- |
| none | 33.3 | 85 | 3.65 | |
| **questions in vain stretch the wait for the next, to twice at most** | 33.3 | 82 | 3.61 | Chosen. Questions fell from 41,700 to 15,400 |
| a tick of 5 ms | 30.6 | 83 | 3.81 | Too many packets for 2 ms |
| no tick | 29.1 | 85 | 4.37 | |
| [a relay sends when answers come](trials/relays/tick-on-answers.patch), just ahead of the next entry | 32.4 | 84 | 3.65 | 1 ms, on a wire with no jitter |
| [a log's slices gather on fewer workers](trials/shared-pages.patch), whose pages share packets | 33.0 | 84 | 3.58 | It made 47 moves a second. At a quarter of that pace it still made 14 after 40 s, for 3.59 |
| no broker has over 6% stolen | 32.7 | 74 | 3.64 | The most that avoiding slow brokers could give, since clients' machines stall too |
| stalls of 1 ms, and not 9 | 31.1 | 55 | 3.59 | |

On a fresh seed, 612, the stretch took packets from 3.69 to 3.62, and the p99 from 86 to 84.
With it, `cold-start`, `lossy-broker`, `lost-zone` and `hard-cases` recovered on seed 611, with longest writes of 2.5, 1.6, 1.9 and 3.4 s.
The stretch has a price: on machines that stall, the first send through a dead relay waits up to two medians longer. A hedge that wins ends it.

**A wrong guess: BBR.** The machines default to it, it paces, and the skeleton asks for CUBIC. But in ten looks at a run on loopback, 20,186 of 20,188 readings of its sockets were in BBR's start-up, and none had unsent bytes.
That had no real round trip. `cubic=0` runs the skeleton on the machines' default.

## TLS
A producer dials its 32 relays as it starts. So 20,000 make **640,000 handshakes**: 2,133 for each broker, and 4,256 for each load machine, whose producers share one loop. A lost zone costs that machine 1,463 more.
Each took 0.5 to 0.9 ms of CPU at either end. A broker has two threads for its 1.5 s. A client had only its loop.

[`Dials`](trials/handshakes/Dials.java) makes one machine's handshakes beside an echo, with both ends on three cores of a busy machine. Two runs of each:

| | the loop's CPU, s | longest echo, ms | all are connected, s |
| --- | --- | --- | --- |
| at the start, on the loop | 2.7, 3.7 | 964, 1,461 | 4.6, 5.1 |
| **on the `Dialer`'s thread** | 0.4, 0.4 | 114, 132 | 5.4, 4.8 |
| a lost zone, on the loop | 0.8, 0.9 | 212, 306 | 1.1, 1.2 |
| **on the `Dialer`'s thread** | 0.1, 0.1 | 58, 53 | 1.4, 1.5 |

- A producer is ready once it has its map, and a run begins 0.7 s after the last is. So the last machines will begin with seconds of handshakes to do, and their first sends will wait.
- After a lost zone, a dial is given up on in a second. That added 28 to 31% more dials, against 11 to 19% before. Such a producer tries its next relay, so its machine talks to more brokers.
- By count, records cost a broker 0.04 of a core: 12,500 reads and writes a second, at [3 µs more](bugs/slow-sale-with-tls.md). Its whole process took 0.56.
  So its loop should be under half busy, and read ahead only after a stall or with a sale's lane. That adds up to 1 ms, and shortens its naps by about as much. This was not measured.

Small copies of both workloads ran from a kit with TLS, on three cores of a full machine. Both were safe.
The sale, with 3 brokers and 4,200 connections from one load host, had a longest write of 0.3 s. The hard cases, with 6 brokers and 2 load hosts, were short of CPU throughout, and had one of 12.5 s.

## Pacing would have engaged
Each of the sale's twenty logs takes 12,500 a second, which is over [pacing's](pacing.md) floor of 10,000. A producer sends such a log only 0.6 a second. But an order's events look like 3, and a stall bunches them past the 4 that was enough.
In `SmallProducersTest`, a model of one such log, 4 to 21% of sends were saved under a limit on four seeds of five. A limit that low holds sends for up to half a second.
The rate is now judged against the log's smoothed load, and must be 8. None is paced.

## The five products
[The totals that outgrow the cluster](scale-figures.md#what-grows-as-a-product-of-two-sizes) are as they were. Four come of every node holding the whole directory, and one of every producer knowing each leader.
At 1,000 brokers the largest is 182 KB for each node, when a zone is replaced, and a first map is 21 KB. No encoding removes a product. That takes nodes that hold part of the directory, and producers that leave routing to their relays. Neither was built.
