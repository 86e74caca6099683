# Overload must make batches larger

**Decision.** The leader sets a split key's linger: 1 ms for each 2,000 appends a second up to 20 ms, and up to 200 ms while a tenth of producers' reports are over 15 ms of queueing.
Delay never narrows a producer's window below 4 KB, and a producer's timeout for asking who leads grows with the delay that it sees.
So when CPU is short the hot key waits in its producers, packets get fewer, and the other keys stay quick.

## The problem
[Last session](runs/round-two.md#short-of-cpu-a-regression), `flash-sale` on 18 cores had writes of 14 to 18 s, against 2.5 to 5.8 s at 6f46935. We suspected the new detours and resends.

We ran both again, with each thread's CPU and run-queue time sampled every 2 s, and then counted in the producers. One run each, on an otherwise idle machine.

| | 6f46935 | c79de7e |
| --- | ---: | ---: |
| longest write, s | 12.6 | 20.2 |
| acknowledged a second once behind, of 280,000 offered | about 300,000 | about 270,000 |
| most sends waiting in producers | 342,000 | 849,000 |
| packets a second, with that backlog | 385,000 | 375,000 |
| CPU, s per million | 74.0 | 78.5 |

- **It was not the resends.** They were under 1% of the sends.
- **The old code collapses too.** Both use all 18 cores. The new one costs 6% more, which put its throughput just under the offered load and not just over. A backlog is the integral of that difference.
- **The flaw was that a backlog made no batches.** With 400 sends waiting in each producer, there was still more than one packet for each message:
  - A lane's window halves when delay grows, and nearly three sends in four left under a window of less than 8. Each answer then released one send, in a packet of its own.
  - A send that had waited for the window was marked as resent, and those did not linger.
  - The rule that holds sends for an overdue lane compares with the usual round trip, so it turned itself off when everything was slow.
  - Once answers took over 150 ms, each producer began to ask who leads and to probe its connections. In the simulator that took 30% of a broker's packets.

## What we tried
A shortened `flash-sale` on 18 cores, one run each. The last shared the machine with other builds. All were safe.

| design | longest write, ms | other keys' worst second, ms | packets a message | CPU, s per million |
| --- | ---: | ---: | ---: | ---: |
| as it was | 14,017 | 12,583 | 1.46 | 67.6 |
| a fixed linger of 100 ms | 12,594 | 8,192 | 1.43 | 67.1 |
| the leader sets the linger, sends linger in their outbox, and the window has a floor | 556 | 65 | 1.18 | 51.8 |

A longer linger alone did nothing, since the sends that were queued did not use it.
On a VM whose host took a quarter of its CPU, the third design still collapsed. `PacketShortageTest` then showed the questions and probes. With the timeout scaled, its longest write fell from 5.8 s to 2.4.

**The leader decides, and not each producer.** A producer sees about two answers from one leader in 100 ms, too few to tell a queue from noise. The leader already takes the median of thousands of reports.

**A floor under every window failed.** If 4 KB may always be in flight, a hedge through a second relay resends all of it: `RelayTest` saw up to eight times its limit of duplicates.
So the floor only stops the halving. After a failure a lane still starts from one send, and after a hedge from those that were in flight.

**A linger must expire.** A producer that sends to a log once a second kept a 200 ms linger long after the leader had stopped asking for it (`ReliefTest`). It now lasts a second.

## Which delay to follow
The shortened sale on 18 cores of quiet hosts, one run each. The median came first, and the last three rows shared a VM.

| the linger grows while | other keys' worst second, ms | their median and p99 | CPU, s per million |
| --- | ---: | --- | ---: |
| the median is over 10 ms | 112; 81 | 21, 85; 14, 58 | 61.3; 60.8 |
| p90 is over 20 ms | 133 | 12, 58 | 61.4 |
| **p90 is over 15 ms** | 93 | 10, 48 | 58.1 |
| p90 is over 10 ms | 47 | 9, 27 | 57.0 |

The last is the only timely one, and we did not take it. A calm sale on 32 cores has a p99 of 21 ms, so by our estimate its p90 is near 10 ms of queueing. The linger would then grow there too,
and keep the hot key above 50 ms when nobody needs that. With 15 ms it stayed at 20 ms on a quiet host, and grew on one that took 11% of the CPU, where the other keys' worst second was 47 ms.

**What it does not cure.** With half of the CPU stolen, the hot key's p99 was still 22 s. A message costs about 25 µs even with no packets, and no batching makes up for less CPU than that.
