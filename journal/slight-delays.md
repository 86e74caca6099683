# Pacing a sale that fits, and what its clients cost

**The problem.** In about half the runs of `flash-sale` on 32 cores, the hot key's p99 was 0.1 to 0.7 s for 5 s or more after the ramp, and a write waited up to 1.4 s. Clients also took as much CPU as the brokers.

**Decision.** A paced key still lingers, and lingers for two round trips, from 14 to 18 ms. A slight delay must stand for 400 ms before batches lengthen, and then they lengthen only in proportion to it.
**The target for CPU is still missed, and a slow spell of 100 ms can still hold the hot key for 3 s.**

## The trace

A [build](trials/slight-delays/log-periods.patch) logged each log's medians and limit every 50 ms. At the peak the medians are 8 to 10 ms, and the target is 12. As the ramp ended they were 14 to 20 ms for a fifth of a second, and 28 in one log.

1. Each log set its first limit, of 400 a second, which is meant to be harmless. **But a pace ended the linger,** and a producer that sends a log 21 a second is seldom held by that limit. So we infer that the log got more packets, just as it fell late.
2. Each late period added eight times its excess to the batches. Within 400 ms all six logs allowed 36 to 71 a second, which is batches of 110 to 220 ms.
3. The limit then took 5 s to rise, and each later blip cut it again. The load had never *fitted*, since it had been paced from the moment that it came.

**Why some producers fall far behind** is inferred. Such a limit is also a cap, and may fall to 1.25 times the mean offer. A producer has about eight open orders in each log, so its own rate is often a third above the mean for a second or two.

## In simulation

`OversizedSaleTest`'s brokers that are short of packets, on one seed. Times are in ms.

| design | other keys' worst second, to delivery | the sale's longest write |
| --- | ---: | ---: |
| before | 30 | 1,718 |
| batches in proportion; a limit ends quickly unless there was a queue | 107 | 1,519 |
| lingering when paced; that quick end | 88 | 864 |
| all three | 74 | 632 |
| lingering when paced; batches in proportion | 35 | 236 |
| … and a slight delay must stand, on seeds 1 to 3 | 45, 42, 45 | 2,327, 1,019, 1,393 |
| **… with the longer linger, and [old reports ignored](#a-sale-that-does-not-fit)** | 38 | 343 |

If it did not have to stand, the trace's 200 ms of slight delay would still give batches of 84 ms.

**A wrong guess:** that a log which is short of packets shows a queue in front of it. Its commits slow as much as its reports do, just as on a busy host. So ending the limit quickly [failed again](standing-queues.md#what-failed-and-wrong-guesses).

## On real processes

`flash-sale` with 16 s of warm-up and a peak of 13 s, alone on 32 cores, on seed 11. **Each row is one run,** and adds to the row above. All were safe, and at most 1.2% of the CPU was stolen on average.

| change | other keys' worst second; at the peak | hot key's p99 | recovered in, s | longest write | CPU s a million: brokers, clients |
| --- | --- | ---: | ---: | ---: | --- |
| 437435f5 | 71; 67 | 162 | 5 | 881 | 45.9, 47.5 |
| the two changes to pacing | 72; 32 | 39 | 0 | 86 | 45.0, 46.1 |
| fewer cold objects for each send and record | 48; 48 | 75 | 4 | 476 | 45.4, 45.5 |
| the benchmark sleeps in longer pieces | 60; 32 | 41 | 0 | 75 | 46.1, 44.5 |
| a linger of 18 ms, always | 33; 32 | 42 | 0 | 62 | 44.4, 42.4 |

- Like runs differ by about 1 in CPU, so no single step of the clients' is proved. Their sum is 5.
- The second row was hardly paced, so it says little of the rules. In the third, all six logs were paced, and five stayed at the harmless limit. The sixth had medians of 25 and 31 ms in two periods, and went to batches of 170 ms.
- The worst second of three rows is the ramp's first, which these changes do not touch.
- The longer linger took packets from 2.09 a message to 1.99, and other keys' usual second from 28 ms to 23. The hot key's median rose from 27 ms to 31. The code reaches 18 ms only once round trips take 9.

## A sale that does not fit

`oversized-sale`, shortened likewise, on seed 11. **The new rules made it worse.**

| | other keys' worst second | in the ramp's three | longest write, s |
| --- | ---: | --- | ---: |
| 437435f5 | 449 | 119, 136, 109 | 15.9 |
| the new rules | 823 | 285, 271, 101 | 17.3 |
| … with the longer linger | 549 | 210, 549, 533 | 10.9 |

In the last run, three logs stayed near 400 a second while their delay passed 100 ms. A report made under a limit is taken for a backlog after 150 ms, but thin producers had not all heard of the limit by then.
The log so took them to offer 400, and never lengthened their batches. Before, the limit had always fallen by that time. A crowd's reports now change its offer only after 600 ms.
**That mend has a unit test, and has not run on real processes.** Batches also lengthen about 0.2 s later than they did in such a ramp, which it does not change.

## Where a client's 42 µs go

From a profile of the peak, before these changes.

| | µs a message |
| --- | ---: |
| sending, which on loopback includes delivering | 7.3 |
| receiving, polling and napping | 4.4 |
| the loops' own code, in which no method has over 1 µs; 2.1 of it is timers | 17.4 |
| generators, of which 3.2 is in `Producer.send` and 0.8 in sleeping | 6.2 |
| handlers' threads, of which 1.2 is the handler's sleep | 4.8 |
| the recorder's thread | 1.1 |

**The roofline is in packets.** A producer sends each of six leaders 21 a second of the sale, so a linger of 18 ms puts 1.4 in a frame. Two in a frame would take 48 ms, which is the hot key's whole budget. [Relays](batching.md) gather more, and cost as much as they save.
A fifth of the packets are TCP's own acknowledgements, of answers that no send follows within 40 ms. We know no way to have Linux wait longer.

Off the peak a message costs clients 165 µs, and about a third of that is sleeping and waking.
So a generator now sleeps for at least 0.6 ms, not 0.3, and a handler for 0.5, not 0.2. The recorder takes its blocks every 50 ms. **That is the benchmark's gain, for every target, and not the product's.** A generator's delay still counts against the target.

## What is left

- A limit that is only to make producers batch should cap nobody, and should end as fast as it began if the log can do without it. [Turns](surge-turns.md) do both.
- Each frame of a sale sets a timer, and each producer has another every 50 ms. Netty's heap of them is cold.
