# Poison messages

*Round three replaced the evidence that is chosen below: now [the handler says](bugs/partial-outage-dead-letters.md) which messages are poison.*

**Decision.** A failing message gets a slice of its own and is tried on other workers. It is dead-lettered only for failures that fall between successes of the same worker.
The lane's leader, not the worker, writes and replays dead letters. It numbers them, and commits the count with the group's progress.
Parked sub-keys live in the cursor, and pass to a lane's children through the gate.

## The problem

With a handler that rejected one message, 25 of 200 merchants stopped, and `group describe` showed no reason. After a split the whole lane stopped for good, since children wait for their parent (`PoisonTest`).
One worker of six that threw on everything stopped a sale and 33 other merchants (`BrokenWorkerTest`). Nothing could skip a message.

Kafka Connect, Pulsar, SQS and RabbitMQ dead-letter after N failures of one message. For a ledger that has two faults. An outage of the database fails every message N times, and empties the topic into the dead-letter queue.
And `captured` is then applied without `authorised`.

None of the options below was built but the chosen one: they differ in what they can promise, not in speed.

## Bad message, bad worker, or outage

| evidence | verdict |
| --- | --- |
| N failures | No: an outage. |
| N failures on several workers | No: an outage, again. |
| N failures while the group makes progress | No: one broken worker beside healthy ones. |
| A failure just after a success on that worker | No: the first message of an outage. |
| **Fail, another message succeeds, fail again**, on one worker | No single outage explains it. Chosen. |

The success must have *begun* after the first failure and *ended* before the retry began, or a slow call from before the outage would vouch for it. Calls are compared by number, so no clock is involved.
A second worker must also have failed, since a worker with old code fails some messages and not others.

The price is that a poison message waits while nothing else is sent. We accept that: it holds up nobody else then, and it is reported.

Slices move only in answer to a failure report. A rule that evacuates failing workers on a timer would, at the end of an outage, pile every slice on the first worker to recover.

**What the scripts missed.** Their handlers failed in a millisecond, one message at a time. Against real PostgreSQL a failing call waits 250 ms for a connection, and `PostgresLedgerIT` stood still for some 45 s around its outage.
In the simulator, with batches of 500 and two calls at once on one broken worker, the longest delay was:

| | |
| --- | --- |
| as first written | never delivered: a recalled slice kept retrying, its calls overlapped, and it was never out of a call to be returned |
| a drain makes no retries | 34.6 s: each new failed batch was bisected first, so a slice's oldest message was hardly ever tried alone, and nothing was reported |
| and the oldest message goes first while everything fails | 1.8 s |

## Holding up only one sub-key

A worker's scheduler lets other sub-keys overtake a failing one, but progress is one offset for each slice. It stays at the poison message, so a crash repeats everything since, and the stuck sub-key's own messages fill the buffer.
A slice is already a range of positions with an offset, so the leader cuts out a range of width 1. That needs no new state, survives failovers, and the balancer rejoins it as it does any other.
The first version started all three pieces at the old offset, and repeated up to 159 messages that had overtaken the poison (`HandlerCallsTest`). Now a worker's `Return` says how far the others have come.
Each slice costs a scan of the index, so a lane has at most 32 of these.

A split would turn that one stuck sub-key into a stuck lane. The children could instead start and hold that sub-key back, but if a second message waits behind the first, that breaks promise 3.
So a stuck group does not ask for splits (more lanes cannot help it; it still gets slices). If the lane is sealed for another reason, the children wait, and an alert says why.

## Who writes the dead letters

| option | why not |
| --- | --- |
| The worker, with a producer, as in Kafka Connect | Every client language needs a producer, a reader of the dead-letter topic and its lineage, and rights to both. Its write and its progress are two commits in two logs with no shared numbering, so a replay cannot know that it has everything. |
| Nobody: leave the messages in their lanes, behind a slice of width 1 | The simplest by far, and replay is free. But one forgotten order stops retention for its lane and all descendants, and fills the disk. |
| Keep them in the cursor | Unbounded state in every checkpoint, and no topic to inspect. |
| **The lane's leader** | Chosen. A worker only drops the parked sub-keys' messages. |

The leader copies a parked sub-key's messages *behind* its slice's committed offset. So message number k is the same for every leader, deposed or not.
The parked sub-key's ID is the producer ID of its dead letters and k is the sequence number, so the ordinary deduplication applies. A replay asks for numbers, and never infers from a topic's end that it is complete.

## Where parked sub-keys live

The controller's directory would make seals and the cap trivial. But parking would wait for the controller, a child would need proof that its copy is new enough, and the count of dead letters could not commit with the progress that it accounts for.
In the cursor, the list is final once the group has finished the lane, and the gate's answer carries it. The costs are a cap for each lane rather than each group, and one handshake: the gate takes a retired parent as finished, so a parent stays until its children have committed the list.
It keeps the list even then, so that a deposed leader of a child never gets a different answer.

Parking is by exact sub-key, not by position. A position has 24 bits of sub-key, so in a sale of 10 million orders each parked position would catch an innocent order about half the time.

## Against the five rules

1. **Destroy only on a committed fact.** A skip names a message ID, and applies only if the slice comes back still at that message. Progress passes a parked message when its acknowledged dead letter is committed. A missing dead letter parks the sub-key again.
2. **Act on IDs, once.** Commands name the group's ID and the message's or the parked sub-key's. A repeated skip finds nothing stuck. A repeated release replays again what failed again, and discards by number, not by count. Parking does not wait for the controller.
3. **Charge before allocating.** 100 parked sub-keys and 32 isolated slices for each lane and group; one failure for each slice; 300 characters of error; one page in flight for each parked sub-key.
4. **Alive means useful.** A worker whose calls all fail gets no new slices while another succeeds, and is tried again after 10 s.
5. **A retry adds no load.** Retries back off by the total count of attempts, which follows the message, so moving it resets nothing. Appends of dead letters are stop-and-wait.

## Evidence

- Three seeds in ten have a group with poison messages, broken workers, one outage, and an operator who skips, dead-letters and releases. Of 700 seeds, 132 parked and replayed a sub-key, 75 passed one through a seal, and 62 skipped a message. None failed.
- The seeds catch five planted bugs (`PlantedBugsTest`). A sixth, a worker that ignores its parked sub-keys, took hundreds of seeds and was dropped: the sub-key stays behind its poison message, so the bug mostly gives duplicates, which are allowed.
- `DeadLetterTest.aParentIsNotRetired…` fails without the handshake. No seed is known to reach that case.

## What is left

- A message that hangs its handler is found only when it is called alone, and by then holds a call on that worker for good.
- [A review](review-groups.md) found more, and says what it left open.
