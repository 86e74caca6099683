# Turns for a surge, in place of a rate

**Not in the product.** This is [a patch](trials/surge-turns.patch) on 07e216d4, switched on by `-Dturns=true`. It beat [pacing](pacing.md) in simulation, and in one clean run on real processes. Its crowded runs were poor.
It waits because [the producer's gate](send-listener.md) was met in only one run of three, and because it needs [the work below](#before-it-can-land).

## The problem

`Throttle` sets a rate from medians that are up to 250 ms old, and must guess whether a delay is the sale's doing. So it errs both ways.

- It is late. A sale that reaches twice the cluster in half a second gives other keys [128 ms](bugs/sealed-backlog.md).
- It starves a sale that fits. Beside slow disks, a write [waited 11.8 s](bugs/sale-waits-beside-slow-disks.md).

[The trial](trials/isolation/RESULTS.md) read a surge's sockets last, but that doubles the connections, and its fixed budget saves only 150,000 a second of 240,000.

## The design

A node cannot skip a surge's bytes in a shared socket. But it can decide when they are sent.

1. Once a client has waited 6 ms to be read, answers to a surging key carry a *grant*. The leader's `Surges` says which keys those are, so a thin producer need not know.
2. A producer then has one batch of that key in flight to the log, of at most the grant. Its answer is its turn to send the next.
3. The leader saves each batch at once, and keeps only the answer. Every millisecond, if no client has waited 2 ms and the loop itself is on time, it gives the oldest answers, up to a quarter more messages than it has lately saved.
4. No answer is kept over 400 ms. A grant is what would make a round take 30 ms, and at least 16.

So the surge's queue is one of answers, which cost nothing to keep. The longer it is, the larger and cheaper the batches. Nothing looks at commits, so a slow disk holds nobody back.

| option | verdict |
| --- | --- |
| Read the surge, and keep its appends back | Not built. Reading is much of the cost, and the bytes would burden the node's collector |
| Keep answers back, with producers as they are | Not built. A window opens at 1,024, and a producer that has slow answers stops waiting for them |
| Answer at once, and give turns in another frame | Not built. It is a third packet for each batch |
| **Answers as turns** | Built |

## In simulation

The loads of `OversizedSaleTest` and `PacedOnABusyHostTest`. Turns here allowed half more than was lately saved, and did not ask whether the loop was on time. Each figure is one seed.

| load | figure | pacing | turns |
| --- | --- | --- | --- |
| twice the cluster in 0.5 s, 100 producers | other keys' worst second, ms | 128, 128, 128 | 26, 28, 28 |
| the same in 3 s, 6 producers | the same | 36, 42 | 35, 33 |
| | the sale, a second | 35,700, 35,500 | 37,300, 37,300 |
| the same, 100 producers | other keys' worst second, ms | under 50 | 22, 23 |
| a sale that fits, beside syncs of 30 ms: in spells; always | longest write, s | 5.8; 11.8 | 0.16; 0.16 |

## On real processes

The trial's `rig.py base`: three brokers with a core each, 1,000 producers on eight cores, and data in memory. Both designs are one build, and with turns `Throttle` is off. Fronts were off, but for seed 2. All runs were safe.

| sale | seed | design | other keys' worst second, ms | lane-mates' | the usual second | saved, thousands a second | longest write, s | stolen |
| ---: | ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 240,000 | 2 | pacing | 214 | 132 | 57 | 217 | 5.8 | 1.9% |
| | | turns, as in simulation | 89 | 105 | 70 | 240 | 1.2, but **6 sends failed** | 1.8% |
| | 3 | pacing | 84 | 89 | 52 | 220 | 6.4 | 1.9% |
| | | turns, as in simulation | 113 | 117 | 63 | 242 | 1.3 | 3.8% |
| | | **turns** | 53 | 72 | 40 | 239 | 1.8 | 1.0% |
| | 5 | turns, crowded | 317 | 285 | 219 | 97 | 15.3 | 0.4% |
| | | pacing, crowded | 173 | 189 | 127 | 115 | 10.3 | 0.1% |
| 360,000 | 6 | turns, crowded | 420 | 438 | 326 | 116 | 18.1 | 0.2% |

In the last three runs, other processes took about 30 to 50% of the clients' cores, and in the first of them 43% of the brokers' too. They compare nothing fairly, but turns did not shield other keys there.
**So the design as it stands has one clean run, and in that the sale fitted.** None on real processes shows it in a sale that does not.

The six sends failed at their deadline. From the code, their key stopped taking turns while another went on, and nothing woke their outboxes. The patch now does, and no later run lost one, but no test shows it.

**A wrong guess:** that unread clients alone show a full loop. They are read in every turn, however long the turns grow, and a message needs several turns. The last change asked for both, and also lowered the allowance, so neither part was measured by itself.

## Before it can land

- A grant needs a flag of format 6, where the patch reuses the gap. An append must say that its producer takes turns. Older clients, and a cluster in format 5, would have no control unless `Throttle` stays for them.
- A log [on a thread of its own](log-threads.md) cannot ask its node's loop how long clients wait. It needs a published figure.
- Named producers are left out, since their answers must keep their order. Relays, gateways and TLS were not run, nor the random seeds, nor `oversized-sale` itself.
- A kept answer hides a dead leader from that key for 500 ms. It also ties the sale's latency to the node's: in these runs the hot key's worst second was 0.5 to 0.8 s.
- A producer that sends less than once in a round is not slowed, so at Tallyway's size only splitting helps.
- A reader that has fallen out of the cache does not yet hold turns back.
- `Throttle`, `AllowedRate`, `LargestKeys` and the rate in `Pacer` can then go.
