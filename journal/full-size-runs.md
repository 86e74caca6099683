# Runs at full size

## The question
Do the budgets and the new relays carry Tallyway on 300 real brokers, and how far is Braid then from a skeleton with only the packets and fsyncs?

One machine cannot say. The simulator has 30 brokers and no cost of CPU. The machines' tunnels grow dearer with the number of machines that talk, so the skeleton's tail was 32 to 38 ms on 30 brokers, and 63 on 300. And 5e4459dc collapsed only at full size.

## The run of 87d2dddb
`tallyway-short.yaml` ran once on 300 brokers and 150 load machines, of 4 cores each, without TLS. The skeleton then ran for 25 s on the same machines, with a relay tick of 5 ms and no split or fault.
Every packet passed through a software tunnel. The median machine had 2% of its CPU stolen, and the worst 53%. On one broker, TCP's median round trip was 11 ms.

| | d4f5477, on other machines | **87d2dddb** | skeleton | the aim |
| --- | --- | --- | --- | --- |
| safe; failed sends; map fetches | yes; 0; 0 | yes; 0 of 160 million; 0 | | met |
| longest write | 5.2 s | **9.8 s**; 2.1 after the cold start | | 5 s: missed |
| other keys' median, to acknowledgement | 39 ms | 38 | 25 | |
| their p99 in a typical second | 110 ms | **102** | 60 | 75: missed |
| in the worst second | 247 ms | **1,647** for lane-mates; 142 for the rest | 70 | 105: missed |
| the hot key's p99 | 281 ms | **232** | 48 | 150: missed |
| packets a message, before the sale | 4.4 | **4.02** | 3.62 | 3.8: missed |
| seals; sends redirected | 2,770; 5.6% | 141; 0.33% | | 300; 1%: met |
| brokers' cores, before the sale | 197 | 169 | | |
| changes of leader | about 50 | 62 | | |
| a fresh group rereads everything | 22 s | 9 s | | |
| most open files on a broker | 2,797 | 5,599; the median had 2,882 | | |

**It did not collapse.** The load began at its full rate on cold nodes, 820,000 sends were waiting after 5 s, and the backlog had gone after 12.
The machines cost 398 core-hours, of which 144 went in starting them and 82 between the last fetch and their return.

### The cold start
In the first 3 s, nineteen slow leaders gave way, and twelve lanes had split after 4. Log 217 was on a machine with a fifth of its CPU stolen, and took in a lane after 1.5 s. It then shed nothing until second 9, and the long waits ended when it did.
The code explains that: a log that had agreed to a move did nothing for 5 s, and only then began the 1.5 s in which it judges its machine.

Now it judges its machine meanwhile, since a hand-over moves no lane, and a log that is over 100 ms behind waits only 2 s. That has not run at full size.

### The split
The sale's lane began to split at 12,780 messages a second, and was sealed 0.2 s later. In the next second its broker's packets doubled, and its process took 1.2 cores. Relays refused 205,000 sends in the whole run.
The likely cause is that each of 20,000 producers must be refused once by the parent, and lane-mates' sends wait behind those in the relays' queues. It was not traced.

Three of the sale's twenty children were on machines that could not carry 11,000 a second, and split again. The hot key's p99 rose to 370 to 590 ms in those seconds.

### The typical second
A leader took 18 ms to save a send, on average. Collections were short: a median of 5 ms on brokers, and 7 in clients, where one in ten took over 25.
Questions about late sends (`Reach`) and their answers were 0.05 frames a message.

## Before the second run

### Two more causes in the cold start
A second reading of the first run's logs found these. Neither fix has run at full size, and `sim crowd cold-start` did not reproduce the long write, even with a slow broker.

- **A move that was declined got no answer.** In the first 16 s, 70 moves began and 12 were sealed. A log that is behind waited 2 s for the answer. Meanwhile it shed nothing else, and held back the heaviest key of each such lane.
  In a simulated overload, that cut a log from 11,000 messages a second to 2,400 for those 2 s. A decline is now sent.
- **The usual delay was the median of each log's highest in 5 s.** After a cold start that is over 127 ms, and delays are clamped to 255, so no log could be twice the usual for 5 s more.
  The logs agree: nothing shed or gave way from second 4 to second 9, and log 217 then shed. A log now counts with at most twice its latest delay.

The backlog itself began in the load machines. The one that we looked at had about 0.2 of its 4 cores idle in the first two seconds, while it compiled.

### Is a slow relay ever left?
Mostly, by the copies that overtake it. In `sim crowd stalling-broker` (seed 1), a broker loses a quarter of its time in stalls of 20 ms. A sound one relays about 275 requests a second, and this one:

| a producer judges a relay by | after 4 s | 10 | 20 | 30 | 40 |
| --- | ---: | ---: | ---: | ---: | ---: |
| its quickest trip in 16 | 109 | 55 | 40 | 23, after 29 s | 19 |
| **a CUSUM of trips that are slower than another relay's** | 109 | 59 | 18 | 7 | 4 |

The second is the simpler rule, and empties the relay. **It does not shorten the p99:** the closing figures were 73 and 74 ms. That broker keeps its log, since its median delay is usual, and its own keys make the tail.

### The typical second
Braid's p99 was 2.7 times its median, and the skeleton's 2.4 times. So most of the gap is in the median, of 38 ms against 25.
By the leaders' own histogram, 14% of saves took over 25 ms, and 1.9% over 50. A log has one entry in flight, so a send waits for a commit and a half, and meets any stall in either. Nothing has been changed for that.

### The hard cases together
`workloads/tallyway-hard-cases.yaml` is ready. Its like, `sim crowd hard-cases`, recovered on seeds 1 and 502, with longest writes of 3.5 and 2.6 s. **On seed 501 a write waited 6.3 s.**

- **A wrong guess:** that a relay's window of 4 KB starved a full leader. Keeping 16 or 32 KB, or halving only for a growing delay, changed nothing.
- **The cause:** one log's two survivors split their vote five times, over 2.9 s. Queues delayed their requests by up to 60 ms, and their first timeouts differ by at most 50. Now the worse of two tied candidates waits twice as long.

Seeds 501, 503 and 504 then recovered, with longest writes of 2.6, 3.8 and 3.9 s. The first closed with a p99 of 149 ms, against a limit of 150.
After the loss, a message costs 8 to 12 packets for two seconds, against 4.4 before it. About 20,000 new connections are part of that, and have not been looked into.

## The run of f3377538

### The question
Written before the machines were borrowed. With TLS, does the final data path keep every write under 5 s on 300 brokers: from a cold start, and through the hard cases together? How far is it then from the skeleton, and what do lane-mates wait at the split?

[Eighteen brokers](eighteen-brokers.md) cannot say. They have neither 20,000 producers with 32 relays each, nor twenty logs for the sale, nor a zone of a hundred nodes, nor the tunnels' cost among 450 machines.
We expect 500 core-hours: 144 to start, 100 for the sale, 45 for the skeleton, 110 for the hard cases, and the rest for fetching and slack.

### The answer
**No. Both workloads were safe, and every aim of time was missed, most by more than in the first run.**

| | the aim | **f3377538, with TLS** | skeleton | 87d2dddb, without TLS | skeleton |
| --- | --- | --- | --- | --- | --- |
| safe | yes | **yes** | | yes | |
| failed sends; map fetches | 0; 0 | **318; 0** | | 0; 0 | |
| longest write | 5 s | **60 s, and failed** | | 9.8 s | |
| other keys' median, to acknowledgement | | **47 ms** | 24 | 38 | 25 |
| their p99 in a typical second | 1.25 times the skeleton's | **338 ms**; 171 in the last 15 s | 49 | 102 | 60 |
| in the worst second | 1.5 times the skeleton's | **15,008 ms** | 54 | 1,647 | 70 |
| the same, for the sale's lane-mates | | **664 ms** | | 1,647 | |
| the hot key's p99 | 150 ms | **328 ms** | 48 | 232 | 48 |
| packets a message, before the sale | 3.8 | **4.08** | 3.63 | 4.02 | 3.62 |
| seals; sends redirected | 300; 1% | **1,081; 1.8%** | | 141; 0.33% | |
| all brokers' CPU | | **242 cores** | | 169 | |
| a broker's open files: median; most | | **3,782; 13,737** | | 2,882; 5,599 | |
| a broker's memory: median; most | | **631 MiB; 995** | | 579; 972 | |

`workloads/tallyway-hard-cases.yaml` ran once on the same machines, at f3377538, with TLS. 12,000 producers wake with old maps into three sales, and then a zone of 100 brokers is killed for 20 s.

| | the aim | measured |
| --- | --- | --- |
| safe; map fetches | yes; 0 | yes; 0 |
| failed sends | 0 | 3 of 194 million |
| longest write | 5 s | 60 s, and failed |
| other keys' p99: a typical second; the worst | | 12 s; 41 s |
| most sends waiting | | 7.2 million. The last were answered within 9 s of the load's end |

The sale, the skeleton and the hard cases ran once each, in that order, on the same 450 machines, from one kit of `bench/spread`. They cost 424 core-hours, of which 138 went in starting.

We disturbed two of them slightly. We read the load machines' counters once, in the sale's measured second 13, and we fetched logs until about the skeleton's third measured second.

Sends that were waiting, in thousands, by about the seconds since the load began:

| | 2 | 5 | 7 | 12 | 22 | 31 | 41 | 53 | 64 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 87d2dddb, without TLS | 814 | 822 | 207 | 63 | 64 | 57 | 61 | 58 | 81 |
| the sale | 2,492 | 4,309 | 5,165 | 3,724 | 2,400 | 948 | 339 | 161 | 96 |
| the hard cases, before their sales | 2,307 | 2,693 | 2,028 | 1,039 | 756 | 799 | 128 | | |

In the hard cases, delivery was already 8 to 10 s late when the zone was killed, ten seconds after the sleepers woke. About 1.8 million sends a second were then saved, of 1.95 million offered.
The zone's return did not end that. The backlog grew to 7.2 million, and fell only when the sales had ended. Packets a message did not grow: 3.67 at the peak, against 3.90 before.

### What was measured
- **Producers dialled far more than they needed.** By second 53 of the sale's load, the median load machine had dialled 13,900 times (8,000 to 18,900), and held 5,300 sockets.
  Brokers took 230,000 hellos from clients in the sale's measured minute. In the hard cases they took a million, where replacing a zone's relays needs about 220,000.
- **Slow leaders drew crowds.** Five brokers had over 11,000 open files in the sale. Node 194 went from 2,094 to 13,737 in 30 s, and its process took 1.5 to 2 cores throughout. The cold start ended when that crowd left.
  Nodes 194 and 195 were among the worst in both workloads, so their machines were probably slow.
- **That node got little relief.** It began no move for 16 s, took over a second log then, and never gave its own away. Most of its moves were not sealed. In the whole run, 961 moves were declined and 1,108 reservations were late.
- **The wait is in the producers.** Sampled sends of other keys that took 100 to 500 ms spent 100 there, 7 at a relay, 6 in the leader's queue and 9 in the commit.
- **Relays refused 2.4 million requests** in the sale and 22 million in the hard cases, against 205,000 in the first run. Leaders saw 1.8 and 3.4 million duplicates, and stored none.
- **There is less CPU to spare.** Before the sale, the median broker's machine was 58% busy against 51 in the first run, and the median load machine 65% against 53. The two typical machines that we read had under half a core idle in the first seconds.
- All 318 failures came between 60 and 62 s after the load began, when the first sends reached their deadline. Not all had waited so long: an outbox fails its later sends too, and one had waited 7 s.
- Workers were given 121,416 and 42,530 messages again, with their original IDs, against 790.

### What we infer
This is from reading the code, and was not traced. No run of f3377538 was without TLS, so other changes since 87d2dddb are not ruled out.

1. A producer that doubts a relay gives it a second to answer (`NodeRouter.expectAnswer`), even if its handshake is still queued on the producer's own machine. It then dials another, which joins that queue.
   It may do so once a second, so 133 producers may add 133 handshakes a second to a machine that is already late.
2. After two relays have failed, a producer dials the leader itself (`Hedges.replaceRelayIfUseless`). All 20,000 do that to the same slow node, and the handshakes take the CPU that it lacked.
3. Delays are clamped to 255 ms. While most logs are that late, none is twice the usual, so the worst cannot shed.
4. Producers that have changed relays no longer share them, so each machine talks to more brokers, and the tunnels cost more. They stay apart for a minute or two.
5. `Coalescer` holds sends while trips are long, which may be the 100 ms in the producers.

The first two break the rule that being late adds no load. The budgets were sized for dials that cost a few packets.

### Our wrong guesses
- **That 18 brokers would show the cost of the handshakes.** They had as many for each machine, and a longest write of 0.95 to 4.2 s. But they had no very slow machine, and their tunnels were cheaper.
- **That `sim crowd` covered the hard cases.** It recovered on two fresh seeds just before, with writes of 2.9 and 3.5 s. A dial costs it no CPU.
- **That waiting for connections in `ready()` only hid half a second.** At this size it might have kept the first loop from starting. It would not have helped after the lost zone.

### What to try next
[The next run](#the-run-with-dials-in-turns) has a form of the first two. The rest was not built. First give a dial a cost at both ends in `sim crowd`, and see it fail. Then:

- Never give up a dial whose handshake waits on the producer's own machine, and wait longer after each dial in vain.
- Keep one budget of dials for all the producers of a process.
- Let a node that is short of CPU put off new clients' handshakes.
- Raise the clamp on delays, so that the slowest log stands out when all are slow.

## The run with dials in turns

### The change
All of it is off without TLS, so the simulator does not cover it.

- **Dials that a producer can do without take turns** (`DialTurns`), which all the clients of a loop share. They are the dials to a slow leader, and to a better relay.
  The gap is what the last handshake waited, up to 250 ms; and for one node, 20 times what its own last waited, up to 2 s.
- **A doubted relay has 3 s to answer, and not 1,** unless TCP itself has not connected. Sends go by other relays meanwhile.
- **`ready()` waits for half of the connections,** for 10 s at most. The benchmark waits for it, so most first handshakes now come before the load.

### The question
Written before the machines were borrowed. With these, does the sale on 300 brokers with TLS end with no failed send, and no write over 5 s? If none fails, do the hard cases recover?

Eighteen brokers did not show the fault, so they cannot show its end. We expect 430 core-hours. If the sale is no better, we run it without TLS on the same machines, in place of the hard cases.

### The answer
**No send failed in either workload, and both were safe. But writes still waited far over 5 s in both.** [scale-figures.md](scale-figures.md#on-300-brokers) has each aim beside its measurement. We kept the change, as 68314ebd.
The sale, the skeleton and the hard cases ran once each, in that order, and cost 462 core-hours. The skeleton lost 74 answers and pages.

| | f3377538 | with the change |
| --- | --- | --- |
| the sale: failed sends; longest write | 318; 60 s | 0; 18.3 s |
| other keys' p99: a typical second; the worst | 338 ms; 15 s | 99 ms; 332 ms |
| most sends waiting; seconds until under 100,000 | 5.2 million; 64 | 3.2 million; 17 |
| most open files on a broker | 13,737 | 5,956 |
| the skeleton's typical p99 | 49 ms | 55 ms |
| the hard cases: failed sends; longest write | 3; 60 s | 0; 44.5 s |
| most sends waiting | 7.2 million | 3.6 million |

The crowds at slow leaders are gone. But each column is one run, on its own machines, and the three parts of the change were not measured apart.

### What is left
- **The cold start is still slow,** though `ready()` now waits for handshakes. Only 583,000 sends a second were saved in the first two seconds, and 2.6 million then waited. Code that is not yet compiled is our guess, and was not traced.
- **A lost zone leaves a backlog that clears slowly.** Before the kill about 100,000 sends waited. Thirty seconds after it, 1.6 million did, and the oldest was answered only when the load ended. We did not find why.
- A lost relay is still replaced at once, out of turn. A node still takes every handshake that it is offered.

### What it costs
A frozen relay is replaced after 3 s, and not 1. A process whose handshakes are slow leaves slow relays at four a second. `ready()` takes 10 s if most of a producer's nodes are frozen.

On one machine, with TLS, 6 brokers and 133 producers of 2 connections each, a leader was frozen for 9 s. The longest write was 2.7 s. Partial partitions were not run with the change.
`CostlyDialsTest`, `DialTurnsTest` and `TlsNetworkTest` hold the turns and the 3 s. No test holds the wait in `ready()`.

## The run with fair relays

### The question
Where does the time go at the full size, now that relays are fair, logs are placed by room and a node has front loops? Do the cold start's 18 s and the lost zone's 44 s remain?
On 90 brokers the longest write in the hard cases fell from 26.9 s to 13.0, which still misses 5 s. But 90 brokers have neither 20,000 producers nor a zone of a hundred nodes, and [the table of time](where-time-goes.md) has never been made at the full size.
We run the sale with the sampler, the skeleton and the hard cases once each, and expect 470 core-hours.

### The answer
**Both workloads were safe, no send failed, and the lost zone's backlog now clears. But writes still waited far over 5 s in both.** The code was 158a1e0a, and the machines cost 436 core-hours, of which 144 went in starting them.

| | the aim | 68314ebd | **158a1e0a** |
| --- | --- | --- | --- |
| the sale: longest write, in the cold start; after it | 5 s | 18.3 s; 1.2 s | **13.5 s**; 1.9 s |
| other keys' p99: a typical second; the worst | 1.25 times the skeleton's | 99 ms; 332 ms | 158 ms; 578 ms |
| the skeleton's | | 55 ms; 173 ms | 218 ms; 1,014 ms |
| the hard cases: longest write | 5 s | 44.5 s, until the load ended | **18.4 s** |
| … of a key outside the sales, after the warm-up | 5 s | | **12.5 s** |
| other keys' p99: a typical second; the worst | | 3.1 s; 24 s | 377 ms; 13 s |
| most sends waiting, in the progress lines | | 3.6 million | 2.4 million |
| most open files on a broker, in the sale | | 5,956 | 4,282 |

The two columns are from different machines, and each is one run. The skeleton's tail differs fourfold between them, so only the large changes mean anything.

The zone died at 30 s. By 36 s the cluster was saving more than was asked of it, and the backlog had fallen under 300,000 by 46 s. Meanwhile the slowest 1% of deliveries aged by a second each second, to 20 s, and were quick again by 55 s, five seconds after the zone's return.
So some lanes stood still or crawled while most caught up. Sampled messages over 500 ms spent 859 ms in their producers, 183 in the network and 160 at the gate, and under 50 in queue and commit. We did not trace which lanes those were.

The generator lagged by 8 ms in the hard cases, where 5 is allowed, and the worst machine had 69% of its time stolen. [`trials/where-time-goes`](trials/where-time-goes) has the summaries.
