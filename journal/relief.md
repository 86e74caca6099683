# A broker that is full, though no lane is

## The problem
At full size, 1.2% of sends failed, and one log changed leader 25 times. We first blamed the largest merchant, whose cold split had put 24 lanes on two
brokers, and took that log for one of the two. **The nodes' logs say otherwise.** Those two changed leader once between them. The 25 changes were in a third log,
whose own split had heard from no other log and kept all six children. A UDP echo from its machine took up to 26 s. It gave way, and its three replicas then deposed
each other in turn. The backlog grew at 28,000 a second, so most failures were probably that log's; the history was not kept.
The 24 lanes did other harm: each was small, so after 30 s they all went home as "quiet", and filled one broker.

With nodes of limited capacity, the simulator shows the same (`ReliefTest`, `SpreadingTest`). Each test was seen to fail without its fix.

| a leader that can take about 2,500 a second, with 1,000 producers | before | after, three seeds |
| --- | --- | --- |
| 4,000 a second over 20 lanes: longest wait | 31 s; nothing moved | under 5 s (the test's seed) |
| 5,000 over 20 lanes | | 2.8 to 3.5 s |
| 6,000 over 20 lanes | | 4.7, 4.9 and **7.0 s** |
| one key of 6,000 | 23 s; nothing moved | 3.9 s (one seed) |
| a flood of packets, and no splitting: changes of leader in 9 s | 16 | 1 |

## What was wrong, and what cuts it
| cause | cure |
| --- | --- |
| Strain was judged for each lane, needed saves in each of 3 s, and could split only a lane with a quarter of the load. | It is judged for the log, in 1 s (`Strain`). Its heaviest lanes all leave at once, for logs with under half its load (`Relief`). |
| A split settled for any answers after 150 ms. | A wide one waits longer, and one on a log that is behind waits 2 s. |
| Lanes went home together, each finding room that the others were about to take. | A log counts what it has let in, and remembers what was too much for ten minutes (`Room`). |
| A refusal costs about what a save does, and each producer needed one for each lane. At Tallyway that is 11 s. | One refusal names all the lanes that moved together (`Moved`). |
| Producers of a slow leader try other relays, and each of hundreds had a full window. Heartbeats queued behind those. | A relay's window starts at 4 KB, and follows the delay (`Flight`). |
| A relay refused after 0.5 s of queueing, and some retries lost again and again. | It queues for 1 s. |

## What failed
- **Strain after 1.5 s**, in place of 1: the longest wait for one key was 5.9 s, against 3.5.
- **Keeping a fair share.** The log that sheds must still refuse the whole backlog, and stayed full. It keeps half. Keeping almost nothing overloaded the other two of three nodes.
- **A lower floor for shedding**, so that it could shed twice: as quick, but up to three times the seals.
- **A relay that vouches for any node whose last trip was slow** vouched for a lossy link. Its window must be in use too.
- Followers that grow more patient with each election were not built: with the windows bounded, they were not needed.

## What is left
- A sudden load of 2.4 times a broker's capacity, over many lanes, can still break promise 5.
- Direct sends have no relay's window before them: a producer can always have one in flight for each lane.
- A network that is full at under 2 MB a second passes for a faulty one, and its leader gives way ([failover.md](failover.md)).
- A log that takes over 32,000 a second takes in no moves, only splits. What was too much is forgotten with a change of leader.
