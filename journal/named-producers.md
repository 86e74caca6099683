# Named producers: marks belong to positions, not to lanes

**Decision.** For each named producer, a log keeps a floor (every lower number is stored, anywhere in the topic) and a high-water mark for each range of positions above it.
These facts never become false, so a seal copies them to its children's logs, which merge them by maximum. Nothing is fenced, and copies of a producer may run together.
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

The floor is what makes it small. Each append carries the sender's oldest unacknowledged number, and every mark below that is dropped, so a row usually has one mark: 144 bytes of heap, and 25 to 45 in an export.
Children that stay in their parent's log, as the lane-mates do, need no copy at all. Because marks only grow, an export need not be logged or be exact: any leader can make a later one.

**The price.** A wrong claim now reaches further. An application that skips an unconfirmed row loses it whichever lane it is in, where marks for each lane would lose it only in a lane that had gone past it.
Either way it loses rows. And an export has every producer that the log knows, and not only those of the parent.

## The shortcuts

`named.pml` holds in 135,236 states, and catches each of these. The first five were known from a smaller model; the last came with the floor.

| shortcut | what goes wrong |
| --- | --- |
| Children start empty | 5 is stored, the producer dies, the lane splits, and the child stores 5 again |
| Accept any higher number | 5 is refused as busy, 7 is stored, and the retry of 5 passes for a duplicate |
| A merge takes the highest mark, or the lowest | 5 missed the left parent and 6 reached the right: the merged lane drops 5, or stores 6 again |
| `after` covers only the part of a merged lane that the sender knows of | 7 reaches the merged lane while 5 still waits on the other parent, and 5 is dropped |
| An acknowledgement settles all lower numbers | 6 is a duplicate by inheritance, and its answer also settles 5, which is stored nowhere |
| The floor is the oldest unacknowledged number in this lane | It passes a record that is waiting for another lane |

For the fourth, the append states the range that it speaks for, and the leader refuses a partial one. Trusting the routes to be whole would have made safety rest on a hint.

The seeds check that the code follows the model. In half of them, outboxes with one or two copies take part of the load, crash, and replay from rows that are deleted late.
`PlantedBugsTest` removes five steps from the real code, and ordinary seeds catch each, by seed 229 at the latest. 8,000 seeds of the sound code passed.

## The same number with different content

| option | why not |
| --- | --- |
| A running digest, as [for clones](cloned-producers.md) | A replay starts in the middle, and cannot know the digest of the rows that it has deleted |
| Read the stored record | Nothing indexes records by ID, the key may have changed, and retention may have dropped it |
| A fingerprint for every number | 12 bytes a message for 7 days, to be copied at each seal |
| **Fingerprints of the first record and of each mark, and a cache of recent ones** | Chosen. The first catches numbering that starts again, at its first row. The cache covers the rows that a crash leaves in doubt |

The cache is not replicated state, so it can cause an error but never decides what is stored. A record's headers are sorted: `Map.of` iterates in a different order in each JVM, and a faithful replay would have been a conflict.

## A seal with 20,000 named producers

`ManyNamedProducersIT` splits a lane 8 ways and lets it merge, on a topic that 20,000 names have written to and on one that none has, in turn. The 20,000 are silent by then, and one probe sends every millisecond.
All the nodes share one 8-core VM. Each figure is the longest wait of a write to that lane during one seal, in ms: the median over the rounds, and the worst.

| nodes, rounds | split, unnamed | split, named | merge, unnamed | merge, named | another topic's worst, unnamed / named |
| --- | --- | --- | --- | --- | --- |
| 3, 7 | 8, 13 | 8, 11 | 15, 26 | 11, 19 | 44 / 13 |
| 6, 7 | 12, 27 | 16, **82** | 24, 40 | 16, **190** | 25 / **99** |
| 3, 11, earlier | 31, 47 | 29, **89** | 44, 65 | 37, **285** | 71 / **199** |
| 6, 11, earlier | 36, 70 | 40, **241** | 40, 47 | 70, **900** | 68 / **263** |

The earlier runs were of an older commit, had the named topic go first on cold JVMs, and were cut short by the test's time limit. In the later two, every one of the 20,000 replays was recognised.

So the usual seal costs little more, and promise 5 is far off. **But three runs of four had named seals that held another topic's write for over 50 ms,** and by more than the unnamed ones did.
The worst of each run was among its first three. Cold code and garbage collection are the suspects, and neither was confirmed. [A review](review-named-and-relays.md) found a likelier one.
An export of 20,000 producers is 0.5 to 0.9 MB. It takes 2 to 3 ms of the leader's loop, and an import takes 2 to 5 ms on each replica; in a cold JVM each takes up to 28 ms.

## What is left

- The limit on names is for a topic, and not for a principal. One that may produce to a topic can fill it for 7 days, and no command forgets a name.
- A log checks its ceiling when it reserves children, and not when their marks arrive. Many seals at once, each with different names, can each add up to 32 MiB, as far as the memory budget allows.
- A node's warm-up does not rehearse an export or an import. No sale has been run with 20,000 named producers all sending.
- A replay goes through the log like any append, so duplicates cost disk until compaction, and count as load.
