# Starved machines

**Decision.** A narrow window lets out a full frame. A leader that has lost one follower waits longer for the other. A node whose clients go unread gives way. A producer does not take its own lateness for its nodes'.
**That does not yet keep the 5 s.** In two runs of the result, the longest write outside the sales took 4.9 and 9.1 s.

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

## What it costs
- A leader that goes deaf after losing a follower is replaced 2 s later than before, if the lost one has returned meanwhile. With both followers gone, it holds sends for that much longer before it refuses them.
- A healthy node that falls a second behind gives its log away, and serves a probation.

## Wrong guesses
That half a second unread marks a starved node. In run 3's cold start 33 nodes gave way, some logs changed leader five times in 5 s, and a write waited 5.9 s. That run had no stories, so the link is a guess. The limit is now a second.

[The earlier leads](fair-senders.md#what-is-left) were the order of tokens, and a relay's queue. Neither showed: late sends asked often, and were told that the way was sound. Relays reported long queues mostly for the three starved nodes.

## What is left
- Run with stories every time. The two runs that missed had none, and taught least.
- A starved node can still win an election, and relay for a thousand producers. A producer leaves a slow relay only if three nodes are behind it, which no district of 90 brokers has.
- In run 3's cold start, deliveries waited longer than writes, and nobody has traced them.
- In run 2, the sales' own longest waits were all of paced sends.
