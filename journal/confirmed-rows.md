# A producer confirms its answers, and one floor stands for its rows

**Decision.** Each frame of appends carries one more number, `confirmed`: the producer awaits no answer below it, in any lane. A log commits that as the producer's *floor*, and drops the rows that are no higher.
**A lane with no row reads as if its next number were the floor, with a digest of 0.** No reply, refusal or client rule is new.

## The problem

A log kept a row for every producer and every lane that it had written to in 2.5 minutes. A thin producer writes to all of them, one message at a time, so nearly every row was for a send that had long been answered.
A prototype of a node with several loops carried 35,000 messages a second with those rows, and 67,000 or more without them. It simply forgot them, which is unsafe: a copy that is still in a relay or a socket is then stored again.

## The rules

1. **What a producer confirms.** Its outboxes take their numbers from one counter, so it gives the first number of its oldest outbox. Kept sends stay in their outbox, and so hold it back. It is 0 for a named producer, and on a connection of format 4 or 5.
2. **It rides on appends.** There is no frame or timer of its own, so a producer's last rows wait for the window, as before. A frame is malformed if it confirms a number above one of its own floors.
3. **It takes effect as an entry is applied,** and only with an append that is saved, in an entry of format 6. So every replica has the same floor, and a refused append leaves nothing.
4. **A floor belongs to one producer, topic and log.** It only rises. Rows whose next number is at most the floor go in the same step.
5. **No row means (floor, 0),** for every reader: the verdict, the check for a fork, a duplicate's acknowledgement, `Sealed` and `Moved`. A late copy is below the floor, so it passes for a duplicate, and its answer settles nothing that the producer still has.
6. **Clones.** A process that awaits a number below the floor did not confirm it. It is answered with a digest that is not its own, and stops, as it would have at the row. An append that follows another does not extend a digest of 0 either.
   Clones now also meet if they write to different lanes of one log. A send that both had buffered may fail in the second, where the row would have confirmed it. All that a clone holds as it stops fails as "unknown".
7. **Seals carry nothing.** A sealed lane stays in its log, under that log's floor. What goes on to a child gets a new number, above anything confirmed.
8. **A floor is forgotten** only once every stamp that the producer's rows ever had is behind the window. From then on those stamps are refused, as before.
9. **Checkpoints** hold the floors beside the rows, whose layout is unchanged.
10. **Keys.** A row from format 4 is under its producer's ID. It counts until the floor under the producer's key has passed it. A producer with a key raises no floor under its ID.
11. **Limits.** A producer with a floor is charged for the room in its arrays, which never shrink below four rows. At a topic's ceiling it may add the rows that fit there, counting those that it confirms and those that its queued appends have claimed (`RowRoom`).
    Unless the heap's share is full too, it may also grow to 8 rows, or to 64 for its oldest outbox. The last row is kept for that outbox, without which it could confirm nothing more.

## Options

| option | why not |
| --- | --- |
| Drop confirmed rows, and keep nothing | A late copy is stored again. The model, a script and the seeds each show it |
| Keep them for a few seconds more | A socket or a paused relay has no such bound |
| A new refusal for what is below the floor | `Sealed` and `Moved` would each need it too, or they would send a clone's saved message on to a child. Reading the floor as a row covers them all |
| Confirm each lane's row by name | A list in each frame, and still a floor to refuse the copies |
| Confirm the lowest number that is awaited | It needs a pass over the outboxes, and drops the row of an outbox that still has sends in flight, whose digests then extend nothing |
| A floor for each log, in the producer | One log's outage would not hold back the rows in the others. They grow only to what they were before, so it was not worth the state |

## Evidence

[producer.pml](../testing/models/producer.pml) has two logs that learn of a confirmation at any time, and a clone that confirms an awaited number. It rejects five more variants.
It also held with a clone that confirms anything, any number of times (16 million states), which is too large for CI beside the rest.
The first form left out the digest in rule 6's last step, and Spin found the gap. The code already had it.

On real nodes, a proxy held sockets for 1 to 12 s while lanes split and merged. None of 56,295 messages was stored twice; with the floor ignored, 916 were.

`ConfirmedRowsTest` holds a frame in its socket while the producer saves it by another way and confirms it. `ConfirmingClonesTest` has the clones.
The seeds have a fault `LATE_COPIES`, and `PlantedBugsTest` finds the missing floor with them.

A model that had not written the code then attacked it, on real processes too, and found three faults. None stored a second copy.

- The first rule for a topic's ceiling looked only at applied state. One spare row then admitted a whole burst, the arrays grew, and that was more room: 100 producers held 69 times their limit. Hence the claims: they now hold 1.8 times, and fb4bf858 1.4.
- At the ceiling, a producer stuck in lanes that it had just written to: 6,299 of 15,963 sends failed, against none before. Its oldest outbox had no row, and the rows of later ones could not go. Hence the 8 and the 64.
  [A part of that is left](bugs/confirming-producer-waits-at-a-ceiling.md).
- A seal's refusal acquits an attempt before its digest is compared, so a clone was told "not written" of a message that the other had saved. That was possible before, and the floor made it usual.

## What it gains

[Rows.java](trials/checkpoints/Rows.java) applies thin producers' appends to one log of 67 lanes. These are three runs in turn, on three cores of a shared machine, with [checkpoints off the loop](checkpoints.md) on both sides.

| producers | rows | heap charged, kB | checkpoint, kB | applying a message, ns of CPU |
| --- | --- | --- | --- | --- |
| 6,000 | 402,000 | 8,423 | 3,824 | 752, 381, 1,185 |
| … confirming | 6,000 | 504 | 163 | 369, 262, 318 |
| 20,000 | 1.3 million | 27,332 | 12,832 | 730, 614, 800 |
| … confirming | 20,000 | 1,680 | 520 | 329, 574, 588 |

Each of its producers has one send in flight. Closing a segment takes the loop 2 to 4 ms either way. A frame grows by 3 to 6 bytes, and an entry by 2 to 5 for each run of appends. No packet is added.

**Not built:** one flat array for all producers, as the prototype had. A producer still has an object and two small arrays.
A producer whose oldest outbox never empties confirms nothing new until it does. Such producers are fat, and so few.

## The limits on memory

At a limit, producers that are new to the log wait, and nothing is forgotten early.
Known producers wait only at a quarter over the limit, and then only for a row that they have no room for.
While the heap has room, one that confirms may still have 8 rows, or up to 64 if its oldest sends need them. So those can take a topic past a limit that you have lowered. With no room in the heap, its sends to any lane may wait.

Besides each topic's limit, all topics share a third of the heap, divided equally among a node's replicas. By default that is 67 MiB for each log, or as little as half of that in a log with thousands of lanes.
It is enough for 60 new producers a second, each with rows in 800 lanes. A quarter of it is set aside for the log's topics in equal shares, and beyond that the largest topic is refused first.

A leader assumes that its followers have a heap of 600 MB. For more, give every node the same, larger `-Xmx`.
