# Starved machines

**Decision.** A narrow window lets out a full frame. A leader that has lost one follower waits longer for the other. A node whose clients go unread gives way. A producer does not take its own lateness for its nodes'.
**That does not yet keep the 5 s.** In two runs of the result, the longest write outside the sales took 4.9 and 9.1 s. In two of [the merged code](#on-the-merged-code), it took 5.2 and 6.4 s.

## The problem
In `hard-cases-90` most of the cluster recovered from a lost zone, while a few paths stood still, and a write outside the sales [waited 12.5 s](fair-senders.md#on-90-brokers-again). Neither the simulator nor one machine had shown that.

**The question,** written before the machines were borrowed: which paths stand still, and what is each waiting for?

We ran 437435f5 with [stories](trials/starved-machines/stories.patch), which record each question, copy and answer of a send that takes over 3 s. It was safe, and **a write outside the sales waited 50 s.**
That was on one load machine, with half of its time stolen. The others' stories had up to 10.4 s after the kill, and 5.0 in the cold start. Every story that we read had a starved machine in it: as producer, leader, relay or last follower.

| what the stories and logs showed | the cause | the change |
| --- | --- | --- |
| A window of 1 or 2, an answer every 500 to 900 ms, and up to 43 sends waiting. Of 1,123 waits over 5 s of unsplit keys on the other machines, 1,091 ended with a window of 4 or less | One late trip halves what is *in flight*, which for a quiet lane is one send. Uneven trips then keep it there, below what the lane is offered | A window that has room lets out up to 16 sends or 8 KB, in one frame |
| Three logs had no leader for about 3 s, from 5 s after the kill. Two took three terms or more to elect the same one again | They shared their last follower, with half of its time stolen. Each leader stepped down after 0.7 s of its silence, and then needed its vote | A leader that has lost one follower waits 2.7 s for the other |
| A leader left its clients unread for 2 s after the kill, and another for 4 s in the cold start. Each gave way after about 3 s | Every loop was near 100%, and every log's delay near its cap, so no figure picked them out | Among ten logs or more, a node whose clients have gone unread for a second counts as slow |
| A relay refused sends for a node that no longer led their log | A refusal is an answer, so the producer did not ask who led | The relay names the new leader with its refusal |
| Sends lay for a second on a connection that had no welcome yet | A dead relay's producers all dial its successor, and sent that node's own sends behind the handshake | They go by another relay until the welcome |
| In run 4, sends lay for up to 3 s with no connection to go by | Their leader was their own relay, and its connection was stalled. A send that had left once waited for the probe's answer | They go by another relay meanwhile |
| The worst load machine went on dialling for 30 s, and its timers were seconds late | Its loop's turns were longer than its patience. We infer that it gave up live connections: its stories stop too early to show it | Each second of patience takes a turn of the loop (`Patience`) |

Each change has a test that fails without it: `StarvedMachineTest` has the first three, and then `RefusingRelayTest`, `NewHomeTest` with two, and `CostlyDialsTest`. The changes were not measured apart on real machines.

## Options for the window
| option | verdict |
| --- | --- |
| A floor of 16 sends in flight | [Tried before](fair-senders.md#what-a-narrow-link-took-back). Each send then leaves at once, in a packet of its own, so nothing slows a flood from many producers |
| **As few frames as before, but full ones** | Chosen. It adds no packet, and `ReliefTest`'s floods still cost no election. A probe, a surge and a named producer keep the plain window |
| Scale the window by the share of a trip that is spent on the way | Not built. It would not help where the way itself is uneven |
| Let prompt answers earn extra sends | Not built. A starved producer has none |

In the simulator, a lane of 8 sends a second whose answers take up to a second waited 5.6 s, and now under 3.

## On 90 brokers
**The questions,** each written before its run: with these causes mended, does any path still wait 5 s? On the machines where one did, what did it wait for? And does the code that was landed hold, twice, on different machines?

Every run was safe, and none of its 58 million sends failed. Runs 3 and 4 shared their 135 machines, and each other run had its own, so no column is a control for another. They cost 325 core-hours. [The summaries](trials/starved-machines) are kept.

| run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| code | 437435f5 | first | first | first | landed | landed |
| with stories | yes | yes | no | yes | no | no |
| **longest write outside the sales,** s | **50** | 3.4 | **5.9** | 4.7 | 4.9 | **9.1** |
| longest of any key, s | 50 | 5.0 | 6.8 | 6.4 | 5.7 | 9.7 |
| other keys' p99 in a typical second, ms | 9,372 | 202 | 248 | 264 | 344 | 229 |
| the skeleton's | not run | 1,014* | 101 | 101 | 592* | 127 |
| CPU stolen from the median broker in the warm-up, % | 7.0 | 4.8 | 4.4 | 2.6 | 11.5 | 5.4 |

\* It lost hundreds of answers, and so is no floor. The skeleton ran once for runs 3 and 4, after both.

*First* lacks the detour past a stalled connection, and gives way after 500 ms. *Landed* is 8c07c436 without what was merged in its last minutes. It has the later changes to fronts, and not those to pacing.

**Run 6's wait is not traced,** since it had no stories. It came after the kill. A node with 63% of its time stolen won an election then, and gave way 0.6 s later; the controller's leader gave way 3 s after that.

## On the merged code
**The questions,** written before the machines were borrowed: does the merged code, which adds [the changes to pacing and lingering](slight-delays.md), do as well on 90 real brokers? And what does each path that waits over 5 s wait for?
Neither the simulator nor one machine shows these waits. The plan is one visit of 135 machines: two runs with stories, on seeds 1 and 2, and the skeleton once. Both runs count, whatever they show.

**Both missed.** Each was safe, with no failed send of 58 million. The code was ce10c9dd with [the stories](trials/starved-machines/stories-merged.patch), and the visit cost 90 core-hours.

| | [run 7](trials/starved-machines/run-7.txt), seed 1 | [run 8](trials/starved-machines/run-8.txt), seed 2 | the skeleton, after both |
| --- | ---: | ---: | ---: |
| **longest write outside the sales,** s | **5.2** | **6.4** | |
| longest of any key, s | 7.2 | 9.9 | |
| other keys' p99 in a typical second, ms | 232 | 432 | 101 |
| … in the worst second | 3,703 | 5,603 | 235 |
| CPU stolen in the warm-up, %: the median broker; the worst load machine | 5.1; 44 | 2.7; 62 | |
| the generator's lag at p99, which should be under 5 ms | 6.0 | 8.8 | |

The longest writes outside the sales lie between those of runs 5 and 6. Those had other machines, so this shows neither a gain nor a loss from the merge. Run 8's typical p99 is the worst since run 1.

### What the waits were for
Stories are a sample, and count from when the producer took a send, not from when it was due. **They missed each run's longest write:** outside the sales they reach 4.7 and 5.7 s, and in them 6.3 and 8.7.
All [145 of over 5 s](trials/starved-machines/stories-7-and-8.txt) began within 7 s of the kill, and none in the cold start. Times below count from the kill.

| run | stories over 5 s | what they waited for |
| --- | --- | --- |
| 7 | none outside the sales; the three longest had 4.0 to 4.7 s | Node 37 won a second log at 0.2 s. Its loop was full for about 5 s, and its clients went unread for up to 1.7 s. At 0.4 s the controller dealt one of its logs to node 74, **which had just been killed.** The next deal came at 5.9 s |
| 7 | 3 of a sale | Node 69 won a second log, and its loop filled. The sends were paced, behind narrow windows, until their lanes were split |
| 8 | 15 outside the sales, and 98 of a sale | Node 29 won log 82, which had lanes of a sale, beside its own. Its loop filled, and it gave way at 3.6 s. Node 30 then refused some of the sale as overloaded, and began to split it at 5.8 s |
| 8 | 10 outside the sales | Node 32 won log 16, and gave way at 1.5 s to node 33, which was 94% busy already. That loop stayed full until lanes and its other log left it, at about 4.5 s |
| 8 | 5 outside the sales | Four other logs were handed over, 2 to 4 s after the kill |
| 8 | 14 of a sale | Paced sends behind narrow windows, all on the starved load machine |

- **These leaders were not starved.** At most 9% of their time was stolen, and a sixth to a third of each machine was idle. One loop was full.
- **A node that leads two logs never gives way,** lest it pass them round (`Broker`). After a lost zone, that is about half of the survivors. Nodes 29 and 32 gave way only once the controller had dealt their other logs away.
- **All 30 stories outside the sales came from one load machine,** with over half of its time stolen. The other 44 had up to 4.6 s. Each of the 30 crossed a hand-over, most of them after an election.
  That machine took a median of 420 ms from hearing of a new leader to sending to it, against 160 ms on all but the four slowest. We infer that this is a turn of its loop.

So no step took 5 s. A path waited for a dead leader to be found out, a full successor, a hand-over and often a seal, one after another.

## What it costs
- A leader that goes deaf after losing a follower is replaced 2 s later than before, if the lost one has returned meanwhile. With both followers gone, it holds sends for that much longer before it refuses them.
- A healthy node that falls a second behind gives its log away, and serves a probation.

## Wrong guesses
That half a second unread marks a starved node. In run 3's cold start 33 nodes gave way, some logs changed leader five times in 5 s, and a write waited 5.9 s. That run had no stories, so the link is a guess. The limit is now a second.

[The earlier leads](fair-senders.md#what-is-left) were the order of tokens, and a relay's queue. Neither showed: late sends asked often, and were told that the way was sound. Relays reported long queues mostly for the three starved nodes.

## What is left
- Run with stories every time, and have them keep each producer's longest. Runs 3 and 6 had none, and those of runs 7 and 8 missed the longest write.
- A node that drowns under two logs waits for the controller, which took up to 5.9 s. It could hand one on by itself, to a follower that has room. That is not built.
- The controller can deal a log to a node that has just died. In run 7, the full node then waited 5.5 s for another deal.
- A leader can give way to a follower that is as full as itself.
- A starved node can still win an election, and relay for a thousand producers. A producer leaves a slow relay only if three nodes are behind it, which no district of 90 brokers has.
- In run 3's cold start, deliveries waited longer than writes, and nobody has traced them.
- In run 2, the sales' own longest waits were all of paced sends.
