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
