# A full node serves its senders fairly

**Decision.** Relays are sure of half of their principal's time in a node. A relay's window follows the pace at which that node reads. A long queue in a relay refuses the youngest sends first.
A producer hears of all new leaders at once. [The manual](../docs/load-control.md#sending-in-producers-and-relays) has the rules.
On 90 real brokers, the longest recorded write outside the sales fell from 26.9 s to **7.7 s, which still misses the 5 s.** Two of that run's rules were then [cut back](#what-a-narrow-link-took-back).

## The problem
On [90 real brokers](balance.md#on-90-brokers) a write waited 27 s after a lost zone, while the median broker was a third idle. Relays pushed back 785,000 times. Traces in the simulator, and a reading of `net`, gave four causes.

- **The window was too narrow at its widest.** After a lost zone, one relay carries half of a leader's sends. 128 KB allows that a round trip of under 60 ms. In one trace 1 MB waited behind a full window, whose trip took 62 ms.
- **It backed off from a delay that it had not made.** One stall halved it, down to 4 KB. Direct senders have no such window, so they took what it left.
- **A relay's socket had one turn among 3,000.** Behind a front, that turn is a frame or two.
- **Refusal was a lottery,** and each loss set a lane's window back to one.

## Options
| option | verdict |
| --- | --- |
| Read relays ahead of every client, as peers are | Not safe: a flood would go ahead of heartbeats |
| Relays as a principal of their own | One line, but a hostile principal would get two shares |
| **Two lines in a principal's queue, with half of its time each** | Chosen. Each has its own credit on a front, or relays' bytes would take all of it |
| The node grants each window in its answers | Not built. It needs a new format, and the node cannot see a queue in the network |
| **A window of at least what the node reads in 100 to 300 ms** | Chosen. The node's pace still decides, and all windows together hold that much of its work. The longer a relay's queue has waited, the more it gets |
| Never refuse: queue for up to 4 s | Tried, with no clear gain. Producers resend after 2 s, which would double the load just then |
| **Refuse by the send's age** | Chosen. Every frame already says how long its sends have waited |
| Push new leaders to every producer | Not built. Each would hear of each change from 32 relays |
| **Add them to any answer that names a leader** | Chosen. Older clients take them too |

## What each change gains
Each cell is one run on a9ecc7af with [switches](trials/fair-senders/with-switches.patch), which `-Don=` turns on. *Waited* sums the unanswered sends at the end of each second.

The first case gives 12 brokers the real run's load and districts of three: `few-slow-machines --size=1.2 --lanes=80 --districts=4 --sales=3 --sale-rate=18000 --lane-rate=6000 --broker-packets=40000`, on seed 1.
The second is `slow-machines` on seed 2, whose zone is lost at second 8. Runs marked + were stopped while that figure was still rising.

| alone | 12 brokers: waited | longest write, s | pushed back | 30 brokers: waiting at second 12 | longest write, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| nothing | 83,000 | 3.0 | 6,571 | 76,000 | 12.1+ |
| relays' half of the time | 64,000 | 2.2 | 664 | 31,000 | 4.8 |
| the window by pace | 63,000 | 2.0 | 105 | 45,000 | 4.7+ |
| a few sends in flight | 67,000 | 2.2 | 6 | 65,000 | 4.0+ |
| all new leaders at once | 80,000 | 2.8 | 3,796 | 34,000 | 5.0+ |
| **all four** | 58,000 | 1.7 | 67 | | **3.0** |
| all four, and never refusing | 57,000 | 1.8 | 0 | | 3.4 |
| all four, and no `LoadShedder` | 57,000 | 1.7 | 67 | | not run |

**Runs differ by as much as rows do.** As landed, with refusal by age and a better estimate of the pace, seeds 1, 2 and 3 of `slow-machines` had 4.3, 5.0+ and 4.6+ s. Refusal by age was not measured alone: the simulated relays hardly refuse any more.

**The last long waits were behind dead relays.** [Stories](trials/fair-senders/stories.patch) showed sends that waited up to 3.9 s for a token to ask, while slow relays took them all. Now a relay that has said nothing for 1.2 s is asked once with no token.
A trial of that, at 0.6 s, took seed 2 from 4.2 s to 2.7. We chose the longer silence since, by count, a quarter of live connections are silent for 0.6 s. Seeds 2 and 3 then had 3.7 and 4.0 s, in runs stopped at seconds 19 and 21 of 22.

## On 90 brokers
**The question,** which one machine cannot answer: do real fronts, TLS and stolen time starve relays in the ways that the model shows?

This is one run of `hard-cases-90` at 6979bc9d with the stories' patch, which has the first five changes. It was safe.
**Its report was lost** when the results were fetched, so there is no p99. The skeleton lost answers on those machines, so it gives no floor. The figures are from the nodes' logs, and from the stories of 43 of the 45 load machines. A story is of a lane's first send, and is timed from when its producer took it.

| | 0521d43a | 6979bc9d |
| --- | ---: | ---: |
| longest write outside the sales, s | 26.9 | **7.7** |
| … in the cold start | | 4.6 |
| … in the 10 s after the kill | | 5.6 once, and then 4.8 |
| longest write of a split key, s | 28.9 | 7.9 |
| pushed back | 785,000 | 72,000 |
| seals | 428 | 344 |

**Of 312 stories over 5 s outside the sales, 311 were of one log.** Its third replica was dead, and its follower had a starved machine. The leader, at 50 to 60% full, took the delay for its own fault, and gave way to that follower.
The follower could read an eighth of the load. The controller dealt the log back twice, in vain, since the old leader was on probation. Its lanes were lent 3 s later, but each producer had to get through to it to learn that.

So three rules changed. Each has a test that fails without it, and none was in that run.
- A node whose loop has room does not blame its machine for a log's delay.
- A node on probation takes a log that the controller deals it.
- A relay that refuses a send for a sealed lane names the successors, and a producer with nothing in doubt goes there at once.

## What a narrow link took back
`ReliefTest` floods a leader's link through 47 relays. It passed with the first four changes, and failed once refusal by age had replaced the bound of 2 MB. We had not run it again before landing that. Each row is one run of its case with the narrowest link.

| window by pace | 2 MB bound | a few sends in flight | elections |
| --- | --- | --- | ---: |
| up to 150 ms; 100 ms | no | yes | 1; 9 |
| 100 ms | no | no | 1 |
| none | no; yes | yes | 2; 2 |
| none | yes | no | **0** |

- **A few sends in flight was taken out.** A flood from 2,000 producers is no surge in any of them, so 16 each left nothing to slow it. It is still in the patch of switches.
- **The window by pace, and a queue of over 2 MB, are now only for a node whose loop is 40% full,** by the controller's figures. Long trips to an idle loop show a narrow link. A node that has both troubles may still lose its lead, and no test has that.

- **A new send is refused after 1 s, as it used to be, and not 0.75.** With the earlier refusals, a log shed a lane where every link was as full.

Every figure above is from before these three changes.

## Wrong guesses
- That the first estimate of a node's pace was sound. It took an answer after a long silence for a burst, so under trips of 600 ms a window hardly narrowed. A unit test found that.
- That the relays were all of it. With them cured, the longest simulated write still grew by a second in each second, while the p99 stayed at 1.4 s.

## What is left
- **`LoadShedder` stays.** Without it one harder seed had 3.7 s against 4.7 by second 10, and two others were the same. But only it moves lanes off a log whose follower is slow. In the real run it began 179 seals, and lending by room 78.
- **A relay's queue is judged by its head.** When a node's pace collapsed, what had been admitted took 4 s to leave, and even the oldest sends were refused meanwhile. The queue's weight over the pace would tell sooner.
- **The one story of 5.6 s** lay for 4.4 s at a second relay that was answering other sends, and was then resent. It probably lacked tokens to ask or to probe: outboxes that have asked least go first, and not the oldest.
- A producer whose direct connection is stalled waits for its probe, for about a second, where a relay would now be quicker.
- Now that relayed sends are prompt, a log's median delay may hide a queue of direct ones. One simulated node had a queue of 1 s for 8 s before any log shed.

## A conflict that a window of one had hidden

With a few sends in each new round, `DisagreeingCopiesTest` stored a row behind a conflict. A leader took a queued copy of a named record for proof that the record would be stored, though that copy was itself behind another record of its number.
It no longer does, and with that alone the test passes. The wider rounds were then taken back, so that test no longer reaches the leader's fix. A node of fb4bf858 has the fault, so named producers must keep a window of one.

## On 90 brokers again

**The question:** three rules were added for the one log that waited, and three were taken back for narrow links. Does what is left keep 5 s on machines with unequal stolen time?

**It does not, but it recovers.** This is one run of cbf95f64, on 135 other machines of 4 cores, for 41 core-hours. [The summary](trials/fair-senders/hard-cases-90.txt) and [the machines' figures](trials/fair-senders/hard-cases-90-machines.txt) are kept.

| | 0521d43a | cbf95f64 |
| --- | ---: | ---: |
| safe; failed sends | yes; 0 | yes; 0 of 58 million |
| longest write, s | 28.9 | **13.0** |
| … outside the sales | 26.9 | **12.5** |
| other keys' p99 in a typical second, ms | 1,106 | 416 |
| the same in the worst second | 5,210 | 9,961 |
| the skeleton's typical p99 | 160 | 160 |
| seals | 428 | 237 |

- Other keys' p99 was back under a second 19 s after the kill, with the zone still down. Before, it stayed above 1.9 s until the sales ended.
- The longest write is worse than the 7.7 s of the run before. That had other machines and a different measure, so we cannot tell whether the rules that were taken back cost it.
- Sends of over 500 ms still spent most of their time in their producers: 706 ms, against 8 in a relay. This run recorded no stories, so it does not say which logs waited.
- Half of the brokers were on time 3 s after the cold start, and 90% after 5 s.

[A later run with stories](starved-machines.md) found what they waited for.
