# Reading, archiving and restoring a topic

The only backup stopped the cluster. A month of Tallyway's messages would take 16 TB on each broker. The console's trace read 32,768 offsets in each call, and gave up on a long lane.

## Outside the log

Segments mix topics, hold refused appends, and differ between replicas. Restoring them revives old cluster, node and grant IDs. So the archive is a group that copies: a group already holds retention, reads parents first and survives failovers.
`Copier` is that mechanism alone. The uploader and the keeper are two of its sinks, and a mirror or a bridge would be others.

| shortcut | result |
| --- | --- |
| restore whatever the bucket lists | a child without its parent |
| cut or sort by time | timestamps tie |
| report progress once a batch is buffered | a crash loses what retention then trims |
| poll `ReadLane` | it holds no retention, and moves a trimmed offset forward with no error. `SearchLane` fails instead |
| an ordinary batch worker | its wait for the bucket counts as its cost, so lanes would be split and keys held back for it. A copier reports no cost |
| one group name for every archive | a copier with a mistyped place would take messages from the real archive |

## Offsets by lane, and not places

The first design ordered each position's history by its lane's epoch and then its offset, so that progress is one row for each range, and needs no forgetting.
But the lanes that hold a log's [other history](lost-lineage.md) begin again at epoch 0, and would have been dropped as repeats. `Offsets` has a row for each lane instead.
The price is that the keeper must forget retired lanes. It does so after 150,000 manifests, by no clock, and a mistake there repeats a batch and loses none.

The keeper, and not each reader, leaves out what was copied twice: a manifest lists only the spans of an object that are new. A reader then needs no state, and can start anywhere.

## Groups' progress

| way | what a group gets again |
| --- | --- |
| seek to a time | everything since its oldest stuck message; and it may skip, since the clocks differ |
| a worker that passes over what was handled | in each lane, all that follows the first unhandled message |
| **write in passes, and create each group between two** | nothing, for one group. With several, what a later group had not handled |

Passes need the whole history at hand, so a mirror cannot use them.

Leaders report at different moments, so a child may look handled while its parent does not. Taken as it stands, that would write the child first. `Boundary` therefore never goes back for a position.

A wrong guess: `ArchiveIT` first expected that a sub-key parked in one group would not be repeated to a slower one. It is, by the rule above, and the test now expects exactly that.

## The same IDs

A producer cannot send another's record, since the record names its producer. The first design wrapped it in an envelope, which every reader would unwrap and every append be checked for.
A restore has one writer and a topic to itself, so it sends the records as they are, in a command that applies only at a given offset. Nothing on a message's path changed.
That gives up the original timestamps, and does not meter heat. A mirror has many writers and must split, so it still needs the envelope.

The topic is built under another name and renamed, which takes the place of a fence.

## Measurements

`bench/archive/run` makes all but the day's indexes and the check's. The store was SeaweedFS on the same machine, so none has a real bucket's latency.

### One order

On three shared cores. The command's time includes starting Java.

| search | time |
| --- | --- |
| `read --offline`, with no times, among 65 million messages of one lane. Values had 4 bytes, and the archive 750 manifests and 7 indexes. One copier was frozen and one killed (`find 65000000`) | 3.1, 3.4, 3.3 s |
| the same in a made-up archive with a day's 480 indexes and 256 later manifests, but only 3 million messages | 5.3, 5.1 s |
| that, without the optimizing compiler, as `braid read --key` now runs | 4.4, 3.9 s |
| a trace through 26 million messages in the broker, all in its page cache | 1.8 s |

### Every disk is deleted in a sale

`disaster 6 280000 4`, on 32 cores: six nodes, 280,000 messages a second from eight producers for 14 s, and four copiers. One was frozen from 2 to 6 s, and another killed at 7 s.

| run | restored | gaps, repeats or other IDs | oldest missing | the ledger skipped | it repeated | restore | archive's worst lag |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3,849,155 | 0 | 0.28 s | 0 | 172,233 | 28 s | 3.2 s |
| 2 | 3,798,025 | 0 | 0.50 s | 0 | 253,379 | 29 s | 3.0 s |

The lag was about 0.7 s but for the takeovers, of which 2.2 s is a lease. A disaster at that moment would have lost just over the 3 s that we aim for.
A slice's first batch no longer lingers, and the two lingers went from 250 and 450 ms to 200 and 350. Together those took a takeover under light load from 3.3 s to 2.6 s, on different machines. Neither was timed alone.

A restore writes about 135,000 messages a second, from one process, and does not read and write at once. That is the first thing to improve.

On three cores, with three nodes and 20,000 a second, the archive fell 10 s behind, and the restore lacked that much. It was still a prefix, and the ledger skipped nothing.
The check's `archives` timetable held H1, H4, H6 and H7 in both of its runs, on three cores where it asks for five. The first also broke B16 in three seconds, one of them with 58 ms, and [B7 by its own mistake](test-changes.md#the-checks-archives-timetable).

### Beside a sale: not shown

The aim is other keys' p99 within 5 ms of a run with no archive, and a lag of at most 3 s. These are `flash-sale` at its full rate, held for 12 s, with four copiers and the store on the same 32 cores.

| seed | other keys' worst second, without | with | CPU that the host stole, without and with | archive's worst lag |
| --- | --- | --- | --- | --- |
| 1 | 305 ms | 6,423 ms | 12%, 23% | over 12 s |
| 2 | 639 ms | 807 ms | 18%, 11% | 5.5 s |
| 3, with a copier frozen and one killed | 1,933 ms | 1,376 ms | 19%, 13% | 3.5 s, after 4.5 s as they started |

Every run was overloaded, so they cannot show a difference of 5 ms. They do suggest a cost: in seed 2 the copiers took 122 s of CPU, beside the brokers' 166.
In a new copier on three cores, the compiler took half of all CPU and starting a fifth. A warm one took half a core for about 190,000 small messages a second, from one lane.
Repeat this on a quiet machine, with warm copiers on cores of their own. In seed 3 the faults, which follow the first split, seem to have come before the sale.

## Expiry, names and bookmarks

`archive expire` deletes a few minutes' manifests at a time, with their objects. If no copier has saved their named producers' numbers, it reads them first, and saves those.
In format 6, copiers save the numbers under `names/` every 10 minutes, and a restore reads the messages since then, even those that it leaves out. With no such object it reads the whole archive.

What expires during such a read comes from the archive. If that lacks it, as an old copy may, the read fails and passes nothing. An archive that has ended can be read only with `--offline`.
A bookmark is refused by any archive but its own. One that was made without an archive is refused with one, if messages that it has yet to give may have expired before the archive began, or the archive may have older ones than it has given.
Into a file, the bookmark passes a line once that is synced. A read that was killed may repeat its last 2 s of lines, and may have left [half a line](../docs/scripts.md#files-and-pipes).
Into a pipe, it passes a run's lines when the run ends, once the reader has taken them all. If the reader has gone by then, the read fails. After that, or a kill, the whole run is repeated. It cannot know of a reader that fails later; [`consume --exec`](../docs/scripts.md) can.
