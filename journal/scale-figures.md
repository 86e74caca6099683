# The figures at scale before 0.3.0

This was the manual's page until 0.3.0. [Performance](../docs/performance.md#on-300-brokers) has the latest run.

**At Tallyway's full size Braid is safe, and no send failed, but it misses its promises of time.** On 300 brokers of 4 cores, with TLS, no saved message was lost, stored twice or delivered out of order.
Other keys' typical p99 was 99 ms, against the 50 of promise 6. Writes waited up to 18 s after a cold start at the full load, and up to 44 s when a zone was lost in three sales, against the 5 s of promise 5.

## On 300 brokers
This is one run of `workloads/tallyway-short.yaml`, with TLS: 20,000 producers, 1,000 workers, 1.5 million messages a second from a cold start, a sale of 250,000, and a killed leader. The load began once every producer was `ready()`.
There were 300 brokers and 150 load machines, of 4 cores each. Their packets passed through a software tunnel, their processors differed, and up to a third of a machine's time was stolen.
The [skeleton](../bench/skeleton/skeleton.c) is a program with only a broker's packets and fsyncs, and no TLS, split or fault. It ran on the same machines, and shows what they allow.

The code was that of 68314ebd, without its last changes to archives, mirrors, bridges, dead letters and gRPC. It has not run at this size without TLS.

| | the aim | **Braid** | skeleton |
| --- | --- | --- | --- |
| safe | yes | **yes** | |
| failed sends; map fetches | 0; 0 | **0 of 160 million; 0** | |
| longest write | 5 s | **18.3 s** in the cold start; 1.2 s after the warm-up | |
| other keys' median, to acknowledgement | | **32 ms** | 23 |
| their p99 in a typical second | 1.25 times the skeleton's | **99 ms** | 55 |
| in the worst second, which was the sale's lane-mates' | 1.5 times the skeleton's | **332 ms** | 173 |
| the hot key's p99 | 150 ms | **110 ms** | 55 |
| packets a message, before the sale | 3.8 | **3.97** | 3.65 |
| seals; sends redirected | 300; 1% | **506; 0.88%** | |
| all brokers' CPU, at the peak | | **232 cores** | |
| a broker's open files: median; most | | **3,413; 5,956** | |
| a broker's memory: median; most | | **626 MiB; 660** | |

### The hard cases together
`workloads/tallyway-hard-cases.yaml` ran once on the same machines, with TLS. 12,000 producers wake with old maps into three sales, and then a zone of 100 brokers is killed for 20 s.

| | the aim | measured |
| --- | --- | --- |
| safe; map fetches | yes; 0 | yes; 0 |
| failed sends | 0 | 0 of 194 million |
| longest write | 5 s | 44.5 s. It was sent a second after the kill, and answered only when the load ended |
| other keys' p99: a typical second; the worst | | 3.1 s; 24 s |
| most sends waiting | | 3.6 million, just after the kill; 158,000 as the load ended |

In a longer run, some sends might have reached their deadline of 60 s. The generator itself lagged by 16 ms, where 5 is allowed, and up to 69% of a machine's time was stolen.
More cores, and a load that rises gradually, should help; neither was measured.
On 90 brokers, fb4bf858's longest writes in two runs were 23.7 and 16.4 s. With fair relays, [one run](fair-senders.md#on-90-brokers) on other machines was safe, and its longest recorded write was 7.9 s.

[benchmarking.md](../bench/README.md#at-full-size) has the commands. The journal has [the earlier runs and the evidence](full-size-runs.md), and [runs on 18 brokers](eighteen-brokers.md) with the same load on each. There the typical p99 was 56 to 58 ms with TLS, against the skeleton's 38 to 41.

No run has lasted five minutes. [Sizing](../docs/install.md#a-day-of-15-million-a-second) extrapolates to a day's retention.

## Short of packets
`./braid sim crowd CASE --seed 1,2,3` simulates 30 brokers, 667 producers and 34 workers, at 50,000 messages a second. Each machine has a budget of packets, which TCP's acknowledgements use too.
A producer has the connections that it has at full size, and the same rate on each. A run takes one core for 1 to 4 minutes, and `--size 0.2` about half of that.

It exits with 1 unless the cluster recovers by itself:

- In the last 3 s, the median second's p99 is at most 150 ms, to acknowledgement and to delivery. At most 0.1 s of load is left waiting.
- No send fails. Unless the load is raised, no write waits over 5 s. If it is raised, a message costs no more packets than before.
- No broker ever has twice the median's connections, or ends with three times its relaying. A sick broker ends with a twentieth of that relaying at most.

These are runs of d522aacf on seeds 401 to 410, on which nothing was tuned. Times are simulated milliseconds, and a calm run has a p99 of about 60.

| case | passed, of 10 | closing p99 | longest write | most connections on a broker | seals |
| --- | --- | --- | --- | --- | --- |
| `cold-start`: machines start with half of their packets, and have all after 3 s | 10 | 58 to 72 | 652 to 2,458 | 953 to 962 | 2 to 13 |
| `lossy-broker`: one loses 30% of its packets from the first message | 10 | 61 to 79 | 1,512 to 2,172 | 1,047 to 1,082 | 0 to 3 |
| `lost-zone`: ten brokers lose power | 10 | 68 to 81 | 1,685 to 2,776 | 1,462 to 1,522 | 0 to 1 |
| `double-load`: for ten seconds | 10 | 59 to 65 | 132 to 627 | 928 to 1,043 | 0 to 6 |

Under double load a message cost 3.80 to 3.97 packets, against 4.90 to 4.98 before it. The one run of `slow-broker`, at 88570cf8, had a write of 5.9 s.

In `double-load` the clients' machines fill first. Where the brokers fill first (`--load-packets 80000 --broker-packets 13000`), [earlier code](collapse.md#where-every-broker-is-full) caught up on three seeds of three, with no write over 3 s. On two of them a message cost up to 3% more packets than before.

Two more cases have been run on fewer seeds, which [the journal](full-size-runs.md#before-the-second-run) lists. `hard-cases` is the like of `workloads/tallyway-hard-cases.yaml`: three sales, in which 60% of the producers wake with old maps, and then a lost zone.
In `stalling-broker`, one machine loses a quarter of its time in stalls of 20 ms.
`full-load` gives each broker its load at full size. With `--counts` it shows [each kind of packet, and each wait](packets-and-waits.md).

Those cases have no cost of CPU, and so do not predict the delays with TLS above. `slow-machines` is `hard-cases` on brokers whose loops pay for each frame, byte and handshake, and lose a tenth to a half of their time (`--cpu`).
On three seeds, with relays a little bolder than today's, its longest write was 3.7 to 4.3 s. The journal has [the fit](simulated-cpu.md) and [the runs](fair-senders.md).
`few-slow-machines` is the same story on 12 brokers (`--brokers`). It takes about a minute.

The model has no real message sizes and no queue that drops. One sick broker weighs ten times what it does among 300.

## In the simulation
`./braid sim scale 30 100 300 1000`. Three zones, and 20 lanes for every 3 brokers, as at Tallyway,
but one worker and one producer for each. Times are simulated, at 0.4 ms a round trip; CPU is real, from a busy machine, and leaves out
system calls. The heap includes the simulator's share. A lost node's replicas are replaced only after 30 s.
It takes 12 minutes, in a heap of 10 GB.

| brokers | 30 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| forming, ms | 950 | 1,078 | 1,175 | 1,225 |
| forming: the controller's longest task, ms | 1.1 | 2.1 | 21 | 68 |
| forming: the controller sends, KB | 106 | 438 | 3,739 | 38,275 |
| forming: a broker's CPU, ms | 7.2 | 5.4 | 6.8 | 14 |
| a broker's connections to peers, idle | 33 | 29 | 34 | 29 |
| creating 20 lanes for every 3 brokers, ms | 14 | 17 | 17 | 18 |
| creating: the controller's longest task, ms | 1.2 | 1.9 | 4.7 | 16 |
| creating: the controller sends, KB | 5.1 | 5.0 | 15 | 31 |
| heap for each broker, KB | 982 | 993 | 1,625 | 4,051 |
| a first map, ms | 2.0 | 1.0 | 2.0 | 2.0 |
| a first map, KB | 1.0 | 1.7 | 6.6 | 21 |
| a producer's connections | 30 | 32 | 32 | 32 |
| peers that a broker sends to, after 75 sends a producer | 6.0 | 8.0 | 15 | 36 |
| a split in 8, ms | 4.6 | 3.8 | 5.4 | 4.6 |
| a new group has read every lane, ms | 101 | 97 | 97 | 98 |
| slices moved in its first 5 s, for each 100 lanes | 50 | 37 | 39 | 36 |
| and in the next 3 s | 0.0 | 0.0 | 0.0 | 0.0 |
| idle: the controller's CPU, ms a second | 10 | 14 | 36 | 231 |
| idle: the controller sends, KB a second | 18 | 35 | 77 | 225 |
| idle: a broker's CPU, ms a second | 4.1 | 3.5 | 4.7 | 7.9 |
| idle: a broker receives, KB a second | 13 | 14 | 13 | 17 |
| a zone is lost: every write is saved, ms | 740 | 1,041 | 1,041 | 1,191 |
| every write is delivered, ms | 740 | 1,041 | 1,041 | 1,191 |
| meanwhile a worker receives, KB | 1.0 | 1.7 | 1.2 | 1.0 |
| every log has three replicas again, ms | 31,330 | 31,282 | 31,282 | 31,482 |
| meanwhile the controller's longest task, ms | 1.1 | 2.6 | 9.3 | 33 |
| meanwhile the controller sends, KB | 498 | 1,141 | 3,301 | 9,322 |
| meanwhile a broker's CPU, ms | 104 | 102 | 165 | 217 |

### What grows as a product of two sizes
The same command lists each kind of frame that outgrows the cluster. These are the main ones, in KB from all machines together. The power is from 300 brokers to 1,000: 1 is growth in step, and 2 is a product.

| step | frame | 100 | 300 | 1,000 | power | the product |
| --- | --- | --- | --- | --- | --- | --- |
| forming | `PassOn` | 532 | 4,407 | 40,858 | 1.8 | nodes × (nodes + logs) |
| forming | `Update` | 454 | 3,645 | 42,819 | 2.0 | nodes × nodes |
| producers start and send | `Answer` | 170 | 1,769 | 20,597 | 2.0 | producers × nodes |
| a zone is lost | `PassOn` | 67 | 486 | 4,795 | 1.9 | nodes × lost leaders |
| its replicas are replaced | `PassOn` | 1,906 | 16,791 | 182,119 | 2.0 | nodes × lost replicas |

Every node holds the whole directory, and every producer knows each node and leader, so these sums are products. The nodes share the sending. Only the updates in forming come mostly from one machine, the controller. [The journal](cheaper-controller.md) has what each change gained.
