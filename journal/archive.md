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
