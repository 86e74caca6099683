# Balance by room

**Decision.** Each node reports how full its loop is, and the controller deals logs and lanes out by that. [The manual](../docs/load-control.md#balancing-by-room) has the rules.
It takes work off a slow machine before that is late. **It does not cure the lost zone in the simulator,** where every node fills and relayed sends starve.

## The problem
On [90 real brokers](trials/lost-zone/RESULTS.md) a handful of nodes drowned while the median was a third idle. They had half of their CPU stolen, or had won three logs.
Relief went by a delay that was stuck at 255 ms everywhere, and under two in five moves were sealed. [Lateness followed stolen time](where-time-goes.md), which Linux's figures for a thread leave out.

## Options
| option | verdict |
| --- | --- |
| A thread's time running or waiting to run | Not built. It was 0.59 on slow and quick machines alike |
| **Wall time less chosen sleep** | Chosen. A nap or a poll counts as idle only for as long as the loop meant to sleep |
| Each leader compares itself with its followers | Not built. Two leaders would fill one follower, and a node with three logs would give up all at once |
| **The controller deals** | Chosen. It sees every node, and counts each move as it orders it. The cost is that nothing is dealt while it has no leader |
| Commit the choice, as the order of a log's replicas | Not built. `Placement` would even the leads out again, and a hint is enough for what is harmless to lose |
| Deal among fewer than ten logs too | Not built. Each node follows most logs there, and a hand-over in a sale costs other keys time. So three nodes are placed as before |
| A full node asks its relayed producers to leave | [Built](trials/balance/full-relays-ask-clients-to-leave.patch), and dropped. In 12 pairs of runs, 318,000 sends waited with it and 308,000 without. Producers already leave a slow relay |
| Keep a log's followers connected, so that votes wait for no handshake | Built, and dropped. The slow election that suggested it was between nodes that were connected |

## Runs
`sim crowd few-slow-machines` is the lost zone on 12 brokers. The second kind of machine is `--cpu 0.6 --median-stolen 0.25 --most-stolen 0.65`. Each row is six runs: seeds 1 to 3 of both kinds, which were also tuned on.
They used [this patch](trials/balance/with-switches.patch) on 1b82f54f, whose `-Doff=` takes parts out. *Waited* sums the unanswered sends at the end of each second after the kill.

| | p99 before the kill, ms | waited | longest write: mean; most, s | runs over 5 s | seals | elections | redirected |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| as it was | 304 | 33,000 | 4.5; 6.1 | 2 | 4.3 | 6.2 | 2.5% |
| **all the rules** | **246** | 32,000 | 4.4; 5.8 | 2 | 8.8 | 10.0 | 4.4% |
| no hand-overs | 280 | 31,000 | 4.6; 7.5 | 1 | 13.3 | 6.0 | 6.3% |
| no lending | 245 | 33,000 | 4.3; 5.7 | 1 | 2.8 | 10.7 | 1.6% |
| children placed by load alone | 245 | 41,000 | 4.4; 7.0 | 2 | 9.5 | 10.2 | 4.6% |
| shedding and admission by delay alone | 247 | 33,000 | 4.6; 5.8 | 2 | 6.3 | 9.7 | 3.6% |
| no longer average | 243 | 25,000 | 4.1; 6.5 | 1 | 9.0 | 9.7 | 3.7% |
| no `LoadShedder`, and no slow machine gives way | 249 | 29,000 | 4.2; 5.6 | 1 | 7.8 | 8.7 | 3.4% |

Lending gained nothing here, and redirected 3% more of the sends. It stays for a log whose replicas are all slow, which no hand-over can help (`BalanceTest`). No run is long enough for anything to go home.

**One run differs from the next by more than most rows do.** Two builds with the same rules, and a few more bytes in a heartbeat, had waited 104,000 and 197,000 on one seed. So the table shows a gain before the kill, and little that is sure after it.

`slow-machines` itself ran once on each of two seeds, with dealing off and on. Three runs were stopped once they had failed.

| seed | off | on |
| --- | --- | --- |
| 1 | 8.6 s and rising, at second 17 | **4.8 s, and recovered** |
| 2 | 6.0 s and rising; 88,000 waiting at second 13 | 5.1 s and rising; **165,000** waiting by then |

On seed 2, eight seals and five elections came in the second after the failover, before the reports showed that no node had room.

**Ten real nodes on three cores,** with 2,000 messages a second for 70 s, are all as starved, and yet each is the fullest now and then. They made 21 seals. So a loan now needs a difference of 30 points in the longer average.
The same run then made no seal, but 7 hand-overs in 15 s. Both were safe, and had a typical p99 of about 250 ms. The simulated runs above were made before that rule.

## What it teaches
- **In the model, leading is a quarter of a loop's work.** Our first guess was 0.4. A machine with 60% stolen and no log was still 80% full, from relaying and following.
- **The simulated collapse is in the relays.** After the kill every loop is full, each save costs 2.5 refusals from a relay, and no placement has anywhere to put work.
  Reading relays' connections ahead of clients' cut the waiting from 101,000 to 42,000 at `--cpu 1`, and changed nothing at 0.8, in one run each. It is not safe as tried, since a flood would then go ahead of heartbeats. Relay windows of 64 KB did not cure it.
- **A full loop hides how full it is.** After a failover a machine with 60% stolen read 100% like the rest, and kept a log for 5 s. Hence the longer average. One with 45% stolen was then dealt a log at 92%, hence the limit of 90% for a taker.
- **A drowning log looks small.** One saved 115 messages a second of about 1,000, so moving it seemed to gain nothing. The gain of a move is to the keys that leave, so only the taker's fullness is tested.
- **A dead leader looks roomy** for as long as its last heartbeat counts, and was dealt its own log back.
- **Moves were declined** because every taker had been behind in the last 5 s. Among many logs that now counts only if it is unusual.

## What was not deleted
With `LoadShedder` and the hand-over of a slow machine both off, these runs were no worse. But they are all that a cluster has with under ten logs, in format 5, or with no controller. And only they notice a slow disk or a narrow network.

## What is left
- The price and the thresholds come from the model. A real loop does more in each turn as it fills, so it may read high on a node that has room.
- These runs measured only a node's main loop. Its fronts and its logs' threads [now count too](log-threads.md), which no large run has tried.
- Hand-overs still follow noise on a starved host. They could ask for a gain in the longer average too.
- A lost node's relaying is not added to the survivors' estimates, so they seem to have room for a second.
- A new controller forgets which nodes have given work away.

## On 90 brokers

**The question,** which one machine cannot answer: where hosts steal unequal shares of the CPU, does dealing by room bring `hard-cases-90`'s longest write under 5 s, or does it flap and do harm? Ten logs are too few to tell, and the simulator's price is fitted.

**It does neither: the lost zone is as bad as before.** This is one run of 0521d43a, on 135 machines of 4 cores, which cost 47 core-hours. That commit also has [front loops](fronts.md), confirmed rows and [the producer's classes](quiet-producer.md), so no part's share can be told.
fb4bf858's two runs were [on other machines](trials/lost-zone/RESULTS.md), whose skeleton was twice as late. [The summary](trials/balance/hard-cases-90.txt) and [the machines' figures](trials/balance/hard-cases-90-machines.txt) are kept.

| | fb4bf858 | 0521d43a |
| --- | ---: | ---: |
| safe; failed sends | yes; 0 | yes; 0 of 58 million |
| longest write, s | 23.7; 16.4 | **28.9**, and 26.9 outside the sales |
| other keys' p99 in a typical second, ms | 930; 963 | 1,106 |
| the same in the worst second | 7,900; 14,500 | 5,210 |
| the skeleton's typical p99 | 345 | 160 |
| CPU stolen from the median broker after the kill; from the worst | 9 to 14%; about 60% | 4%; 57% |
| seals | | 428 |

- **Late sends wait in their producers.** Those over 500 ms spent 1,035 ms there, 83 in a relay, and 35 at the leader. Relays pushed back 785,000 times. So the next thing to mend is how a full node shares itself between relayed and direct senders, as in the simulator.
- **The old shedder still does most of the moving.** It began 384 seals, and lending by room began 23. Another 69 were lanes going home.
- **Hand-overs did not flap much.** 106 were ordered, of 60 logs. 36 logs had two or more, which a zone's loss and return would explain, and seven had three or more. 17 came in the cold start's first 15 s.
- **Other keys did not recover when the zone came back.** Their p99 stayed above 1.9 s from the kill until the sales ended, and peaked again 3 s after the return.
- The median broker's machine was a third idle after the kill. Its loop ran for 0.36 of the time and awaited a core for 0.24; its fronts ran for 0.19, and awaited one for 0.31.

Later runs are in [fair senders](fair-senders.md#on-90-brokers).
