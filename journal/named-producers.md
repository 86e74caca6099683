# Named producers: marks belong to positions, not to lanes

**Decision.** For each named producer, a log keeps a floor (every lower number is stored, anywhere in the topic) and a high-water mark for each range of positions above it.
These facts never become false, so after a seal the children's logs fetch them in pages, and merge them by maximum. Nothing is fenced, and copies of a producer may run together.
A reused number is an error where a fingerprint is still known, and the docs list where it is not.

**Problem.** A service that publishes an outbox table was restarted, and booked 2,500 rows for 2,000 events. An ordinary producer renumbers a send for each lane,
and only its own memory knows where the send has been. A new process cannot rebuild that.

## Where the marks live

Only the last option was built. The others' sizes are arithmetic.

| option | why not |
| --- | --- |
| Each lane keeps a mark for each producer, and children inherit all their parents', tagged by range | This was the plan. 20,000 producers on 2,000 lanes are 40 million marks, kept for 7 days. A merge of 256 lanes would log 5 million in one entry |
| No inheritance: a producer that starts reads its marks from each sealed ancestor | Sealed lanes would outlive retention, a start would walk the whole lineage, and would wait for every log that ever had an ancestor |
| One table of the last number for each name, in the controller | Every write would wait for the controller. And no single number will do: row 9 may be in one lane while row 8 is in none |
| **One row for each producer in each log: a floor, and the few marks above it** | Chosen |

The floor is what makes it small. Each append carries the sender's oldest unacknowledged number, and every mark below that is dropped, so a row usually has one mark: about 210 bytes of heap.
Children that stay in their parent's log, as the lane-mates do, need no copy at all. Because marks only grow, an export need not be logged or be exact: any leader can make a later one.

**The price.** A wrong claim now reaches further. An application that skips an unconfirmed row loses it whichever lane it is in, where marks for each lane would lose it only in a lane that had gone past it.
Either way it loses rows. And an export has every producer that the log knows, and not only those of the parent.

## The shortcuts

`named.pml` holds with three records (242,070 states) and with four (2,585,190), and catches each of these. The first five were known from a smaller model; the others came with the floor and with transfers.

| shortcut | what goes wrong |
| --- | --- |
| Children start empty | 5 is stored, the producer dies, the lane splits, and the child stores 5 again |
| Accept any higher number | 5 is refused as busy, 7 is stored, and the retry of 5 passes for a duplicate |
| A merge takes the highest mark, or the lowest | 5 missed the left parent and 6 reached the right: the merged lane drops 5, or stores 6 again |
| `after` covers only the part of a merged lane that the sender knows of | 7 reaches the merged lane while 5 still waits on the other parent, and 5 is dropped |
| An acknowledgement settles all lower numbers | 6 is a duplicate by inheritance, and its answer also settles 5, which is stored nowhere |
| The floor is the oldest unacknowledged number in this lane | It passes a record that is waiting for another lane |
| A log exports before its own transfer has ended | A lane moves twice in quick succession, and its grandchild stores a record again |

For the fourth, the append states the range that it speaks for, and the leader refuses a partial one. Trusting the routes to be whole would have made safety rest on a hint.

The seeds check that the code follows the model. In half of them, outboxes with one or two copies take part of the load, crash, and replay from rows that are deleted late.
`PlantedBugsTest` breaks three steps of the real code, and ordinary seeds catch each.

## The same number with different content

| option | why not |
| --- | --- |
| A running digest, as [for clones](cloned-producers.md) | A replay starts in the middle, and cannot know the digest of the rows that it has deleted |
| Read the stored record | Nothing indexes records by ID, the key may have changed, and retention may have dropped it |
| A fingerprint for every number | 12 bytes a message for 7 days, to be copied at each seal |
| **Fingerprints of the first record and of each mark, and a cache of recent ones** | Chosen. The first catches numbering that starts again, at its first row. The cache covers the rows that a crash leaves in doubt |

The cache is not replicated state, so it can cause an error but never decides what is stored. A record's headers are sorted: `Map.of` iterates in a different order in each JVM, and a faithful replay would have been a conflict.

A hash table of recent fingerprints was the first cache. It cannot tell a skipped row from an evicted one, so a row that committed late was confirmed and dropped.
The cache is now each lane's last numbers in order, with the number above which it is complete. That proves an absence, and the late row is an error.
Where nothing can be compared, the receipt says "presumed".

A record has a fixed salt. With none, two different messages under one number would share an ID, and a ledger would drop one.

## The first form: marks travel in the seal

At first the marks went whole, in the messages that reserve and open children. `ManyNamedProducersIT` splits a lane 8 ways and lets it merge, on a topic that 20,000 names have written to and on one that none has, in turn. The 20,000 are silent by then, and one probe sends every millisecond.
All the nodes share one 8-core VM. Each figure is the longest wait of a write to that lane during one seal, in ms: the median over the rounds, and the worst.

| nodes, rounds | split, unnamed | split, named | merge, unnamed | merge, named | another topic's worst, unnamed / named |
| --- | --- | --- | --- | --- | --- |
| 3, 7 | 8, 13 | 8, 11 | 15, 26 | 11, 19 | 44 / 13 |
| 6, 7 | 12, 27 | 16, **82** | 24, 40 | 16, **190** | 25 / **99** |
| 3, 11, earlier | 31, 47 | 29, **89** | 44, 65 | 37, **285** | 71 / **199** |
| 6, 11, earlier | 36, 70 | 40, **241** | 40, 47 | 70, **900** | 68 / **263** |

The earlier runs were of an older commit, had the named topic go first on cold JVMs, and were cut short by the test's time limit. In the later two, every one of the 20,000 replays was recognised.

So the usual seal costs little more, and promise 5 is far off. **But three runs of four had named seals that held another topic's write for over 50 ms,** and by more than the unnamed ones did.
The worst of each run was among its first three. Cold code and garbage collection are the suspects, and neither was confirmed. [A review](review-named.md) found a likelier one.
An export of 20,000 producers is 0.5 to 0.9 MB. It takes 2 to 3 ms of the leader's loop, and an import takes 2 to 5 ms on each replica; in a cold JVM each takes up to 28 ms.

## The second form: marks follow the seal

| option | why not |
| --- | --- |
| Send them in pages before the child opens | Every write to the child waits, named or not. A merge's parents stay frozen meanwhile |
| Copy them before the seal, and the changes after it | The hot key waits just as long, and in its parent, where it delays its lane-mates |
| Fetch each name when it first writes | The parent's log is needed for 7 days, and a fetch may walk the whole lineage |
| **Open the child at once, and commit that its log has marks to fetch** | Chosen. The seal's protocol is unchanged, and only named writes to the positions that changed logs wait |

Only the last was built. A page has 512 names, a log serves one every 0.5 ms, and a log has four asked for or uncommitted at most. So no task and no entry grows with the names or with a seal's width.
A row records the bounds of the positions that its producer has written to, and is not exported outside them. A page's rows that add nothing are not logged.

**Memory.** A seal cannot be refused once it is committed, and the marks of many logs can meet in one. So an import leaves out the rows of a principal that is at its ceiling, and the transfer stays open for that principal alone.
The first form refused the reservation instead, which let one principal's names stop everyone's splits.

**A seal.** In `ManyNamedProducersIT` each name now writes to both ends of the lane, so every child needs all 20,000. Three nodes and the client shared three cores of a machine whose load was 40 on 32.
It is one run, on another machine than the first form's. Each figure is the longest wait of a write during one seal, in ms: the median of seven rounds, and the worst. Both worst splits were in the first round.

| | split, unnamed | split, named | merge, unnamed | merge, named |
| --- | --- | --- | --- | --- |
| to that lane | 19, 162 | 21, 65 | 40, 76 | 24, 57 |
| to another topic | 17, 131 | 19, 68 | 39, 108 | 21, 33 |

A run with six nodes, at a load of 90, failed before it timed any named seal. The unnamed topic's lanes were shed for slow commits, and two had not got home after 90 s.

**Many lanes.** One producer sent 100,000 messages of 100 bytes to one node, three times, on the same cores. With 1,000 lanes in one log a name has up to 1,000 marks, and each append swept them all.

| lanes | unnamed, s | named, sweeping all marks | named, sweeping the neighbours | a replay |
| --- | --- | --- | --- | --- |
| 4, less the cold first run | 0.7 to 1.0 | 0.9 to 1.0 | 0.8 to 0.9 | 1.0 to 1.2 |
| 1,000 | 0.8 to 1.1 | 6.2 to 7.7 | 1.4 to 1.7 | 1.5 to 1.6 |

**The check.** Its timetable `named` ran once, on three crowded cores where it asks for five. Of 128,956 messages, 32,533 of them named, none was lost, repeated or reordered, and no named one waited over 3.4 s.
But the run failed: 473 sends of the unnamed, relayed producers waited 5 to 6.8 s, while the machine stalled. It has yet to run on quiet cores.

## What is left

- No command forgets a name.
- If a parent's log is lost for good before a transfer has ended, named sends to those positions wait for ever.
- While a principal is over its ceiling, each seal of its topic leaves an open transfer of about 100 bytes.
- A node's warm-up does not rehearse a transfer. No sale has been run with 20,000 named producers all sending.
- A replay goes through the log like any append, so duplicates cost disk until compaction, and count as load.
