# A second site

An archive survives the loss of a site, but a restore takes minutes to hours, and it cannot move a running topic without loss. A mirror is the same [group that copies](archive.md), with a cluster as its sink.

## Keeping IDs, and saving each message once

| way | result |
| --- | --- |
| an ordinary producer, with the original in an envelope | A prototype stored 258 second copies among 171,376 messages, and a frozen copier's could follow newer events. Every reader would have to unwrap, and every append be checked |
| a restore's import, which applies at one offset | It has one writer. A successor cannot tell what its predecessor saved |
| a named producer for each source lane | An append raises the watermark of the standby's whole lane. Two slices then share one mark, and the slower loses messages |
| **the same watermarks, raised for exactly the slice's range** | The records go as they are. A repeat adds nothing, and a copy that does not follow the watermark is refused as a gap |

Watermarks already follow splits, moves and merges, and are in checkpoints. So the stored format gained one command and no state, and a copier needs no fence. They do not expire in a standby, because a group's place depends on them.

A meter takes a batch for the burst after a stall, and leaves it out of the heat. `StandbyIntake` therefore spreads each batch over the next steps.

## Roles are names

A setting would have been a new field in a frozen record, and one more check for each way to join or write. A restore already used a rename in place of a fence. With a suffix, every client in every language fails to find the topic at the wrong site.
Logs learn names with the catalog, so the fence is decided as an entry is applied, and is answered once every log has it, as a delete is.

`mirror.pml` has the switch. Without each of these rules it finds a loss, a repeat or a reordering:

| rule | without it |
| --- | --- |
| the fence waits for every log | a lane moves to a log that has not heard, and takes a write after the last count |
| the promotion waits for the standby's own watermarks | the tail is lost |
| a promoted log takes no copy | a frozen copier's batch follows new writes |
| nor does a lane whose parent's log was promoted | the same, through a move to a log that has not heard |

## Groups' progress

| way | cost | what a group gets again |
| --- | --- | --- |
| a restore's passes | | They need the whole history at hand |
| a worker for each group, which passes over handled copies | the envelope, and a read of every message for each group | little |
| **samples** | two small calls for each log and round | up to a round |
| **and a search, for a group that stands still** | a read of what lies between two samples | nothing, as a rule |

A sample is a standby lane's end, with the watermarks that have risen since the last one. Where the source's group has passed those, and the earlier samples', the standby's may move to that end. That needs no clock and no lineage, holds whenever it arrives, and is decided for each range, so one stuck order holds back only itself.
Samples alone would give a stopped group up to a round of the first copy again, which for a small topic is all of it. Hence the search.

Three mistakes were found by reasoning, before any run:

- A standby with a short retention would trim a message before it had heard of a new group that was owed it. It now trims only below what a tracker has vouched for (`StandbyWrite.Followed`).
- A seek was first a delete and a create, with no group holding retention between them.
- Nodes' reports leave out a parked sub-key while it passes to a child. `InspectLanes` reads committed state instead, and twice for a group with dead letters.

## Named producers

A switch first left their numbers behind, as a restore does, so a replayed outbox stored its rows again. Once the standby has every message, the source's watermarks are true of it too, and the switch copies them to each of its logs.

## Measurements

`bench/archive/MirrorBench.java` runs two clusters, the load and the copiers on the same four cores. The topic has 40 lanes, values have 256 bytes, and nine in ten are one key's. A sale of 16 s ends in a switch, and the way back is at a tenth of its rate.
A lane's limit is lowered so that both sites split. The 70 ms come from a proxy, `far.py`, so TCP's windows do not feel them. Each row is one run.

| nodes at each site | sale, a second | copiers | most behind | no write was acknowledged for | lost, skipped or repeated |
| --- | --- | --- | --- | --- | --- |
| 1 | 30,000 | 2 | 0.39 s | 1.6 s, and 1.6 s | 0 of 982,453 |
| 3 | 15,000 | 3: one is frozen for 4 s, and one killed | 3.0 s in a takeover, and about 0.5 s otherwise | 2.5 s, and 2.8 s | 0 of 490,328 |

The aims are 2 s behind, and a pause under 10 s. **A takeover misses the first,** since 2.2 s of it is a lease. The full sale's rate has not been tried.

**Four runs at 60,000 and 80,000 a second failed,** while other work shared the cores. In the three whose output was kept, the switch found the mirror too far behind, and changed nothing.
One cause was a wrong guess that only the congestion window limits a slice. Its credit does too: a fortieth of half the copier's 32 MB, in each round trip.

| a backlog of 150,000 in one lane | copied in |
| --- | --- |
| no delay, 32 MB | 7 s |
| 70 ms, 32 MB | 13 s |
| 70 ms, 256 MB | 6 s |

The last of the four had that change. It gave up 33 messages short in a quiet lane, and not 45,000 short in the hot one. The two rows above are from before it.
Credit is still shared equally, so a topic of 2,000 lanes needs dozens of copiers. Giving it to the slices that use it is the first thing to improve.

The check's `mirrors` ran once, on four cores where it asks for five. It held H9, H10, H11 and H14, through 495 lanes at the source and 200 seals at the standby. **It broke B14:** 356 sends waited over 5 s, and up to 5.5 s in the fault, while the machine stalled.

## What a copier holds and asks

Copiers keep in memory where the standby's lanes ended at earlier times. If all are restarted, a group that works over a million messages of one lane behind is not moved until it has caught up to about there.

In each round trip a copier takes at most 128 MB, shared equally among its lanes. Each copier opens a connection for each batch and log, and asks every log of both sites twice a second. After a lane has been quiet for half a second, it asks both sites once more before it copies. It has not been run on more than a few nodes.
