# A broker that is full, though no lane is

## The problem
At full size, 1.2% of sends failed, and one log changed leader 25 times. We first blamed the largest merchant, whose cold split had put 24 lanes on two
brokers, and took that log for one of the two. **The nodes' logs say otherwise.** Those two changed leader once between them. The 25 changes were in a third log,
whose own split had heard from no other log and kept all six children. A UDP echo from its machine took up to 26 s. It gave way, and its three replicas then deposed
each other in turn. The backlog grew at 28,000 a second, so most failures were probably that log's; the history was not kept.
The 24 lanes did other harm: each was small, so after 30 s they all went home as "quiet", and filled one broker.

With nodes of limited capacity, the simulator shows the same (`ReliefTest`, `SpreadingTest`).
All but two of the tests were seen to fail without their fix: that nothing moves in a full cluster has two guards, and `lanesThatFallQuietTogether…` passed with the one that we removed.
`SheddingTest` now holds each of those guards by itself.

| a leader that can take about 2,500 a second, with 1,000 producers | before | after, three seeds |
| --- | --- | --- |
| 4,000 a second over 20 lanes: longest wait | 31 s; nothing moved | 2.3 to 2.8 s |
| 5,000 over 20 lanes | | 2.9 to 4.8 s |
| 6,000 over 20 lanes | | 4.3, 4.3 and **5.1 s** |
| one key of 6,000 | 23 s; nothing moved | 3.1 to 3.3 s |
| a flood of packets, and no splitting: changes of leader in 9 s | 16 | at most 1 (one seed) |

## What was wrong, and what cuts it
| cause | cure |
| --- | --- |
| Strain was judged for each lane, needed saves in each of 3 s, and could split only a lane with a quarter of the load. | It is judged for the log, in 1 s (`Strain`). Its heaviest lanes all leave at once, for logs with under half its load (`LoadShedder`). |
| A split settled for any answers after 150 ms. | A wide one waits longer, and one on a log that is behind waits 2 s. |
| Lanes went home together, each finding room that the others were about to take. | A log counts what it has let in, and remembers what was too much for ten minutes (`MoveAdmission`). |
| A refusal costs about what a save does, and each producer needed one for each lane. At Tallyway that is 11 s. | One refusal settles all the lanes that moved together (`Moved`). At first it only named them, and each send in doubt still needed its own: six refusals a producer. |
| Producers of a slow leader try other relays, and each of hundreds had a full window. Heartbeats queued behind those. | A relay's window starts at 4 KB, and follows the delay (`RelayWindow`). |
| A relay refused after 0.5 s of queueing, and some retries lost again and again. | It queues for 1 s. |

## What failed
- **Strain after 1.5 s**, in place of 1: the longest wait for one key was 5.9 s, against 3.5.
- **Keeping a fair share.** The log that sheds must still refuse the whole backlog, and stayed full. It keeps half. Keeping almost nothing overloaded the other two of three nodes.
- **Shedding to any quiet log.** Moves were lost, probably those to logs led by this one's followers, whose connections are full. Those are now chosen last.
  And as a full cluster caught up, the first log to finish was given a lane: a log now takes none for 5 s after being behind.
- **A lower floor for shedding**, so that it could shed twice: as quick, but up to three times the seals.
- **A relay that vouches for any node whose last trip was slow** vouched for a lossy link. It goes by how full its window is.
- Followers that grow more patient with each election were not built: with the windows bounded, they were not needed.

## When every broker is slow
`PageTest` failed on a starved host: lanes split before any sale. We blamed the quicker noticing of sales, and were wrong. The nodes' logs, from 12 fresh clusters on two cores each, gave
one reason for every such split: "its broker is not keeping up". All logs were late, for want of a processor. But their loads were uneven, so each of the busier ones found a log with
under half of its own, and split lanes towards it. `ReliefTest.nothingMovesWhenEveryBrokerIsAsSlow` shows the same with slow disks.

A log that was late already declined moves, but a split cannot be declined. Now its heartbeat says that it is resting, and it is offered nothing.
That was not enough. With a whole cluster on one core, 9 runs of 12 still split, as traffic began: the hints come by way of the controller, which was as slow, and they said that every log was idle.
So a log's answer to a reservation says it too, and a split for relief is called off if only resting logs answer. Then none of 12 split, though 7 tried.
A resting log does not simply decline, as it does a move: a decline is silence, and the split would wait 2 s for it, with its lane barred from any other seal.

## What is left
- A sudden load of 2.4 times a broker's capacity, over many lanes, can still break promise 5.
- Direct sends have no relay's window before them: a producer can always have one in flight for each lane.
- A network that is full at under 2 MB a second can pass for a faulty one ([failover.md](failover.md)). With 48 nodes of 4.5 MB a second and 10,000 messages of 200 bytes
  that may not split, three logs changed leader in 10 s. All were idle logs on busy relays, so an idle log now keeps its leader; a relay's log that has work would still move.
  Excusing a log whose saves are late changed nothing. Excusing a crowd that came with the trouble also passed, but adds a third threshold to `InboundLoad`.
- Relief took the catching up after an outage for overload, and made 16 needless seals in a second; `FaultsIT` failed on one. A leader now sheds nothing in its first 5 s,
  so a broker that is really full just after a failover waited that long. It is [now 2 s](bugs/sudden-overload.md).
- None of this has run at full size. At a tenth, no broker was strained.
- A log that takes over 32,000 a second takes in no moves, only splits. What was too much is forgotten with a change of leader.
