# Migrating 6f46935

Between 6f46935 and c79de7e, the layouts of entries, checkpoints, indexes and the metadata all changed, and so did the rules by which entries are applied. No later node opens those folders.

| option | verdict |
| --- | --- |
| Translate each folder by itself, entry by entry | Replicas have different checkpoints, and would have to reach the same state from them. A trim now names its next run and a lane counts its trimmed bytes, which an old checkpoint has forgotten |
| Read the messages out, and produce them into a new cluster | It loses offsets, times and lineage, and so every group's progress |
| **Read all the folders together, and write each log once** | Chosen. Replicas are equal because they are copies. It needs every folder on one machine |

Only the last was built.

Each log is taken from the replica with the latest entry, and replayed by the old rules. Its uncommitted end counts as committed, as it would if that replica were elected. A majority must be whole, so that no committed entry can be missing from all of them.

The new folders are in c79de7e's layout, and not today's. Every release must open that, so the migration need not change when a node's records do. Messages go into compacted segments, which need no entries.

Nothing is changed in place, so a crash needs no recovery. One rename publishes the result.

## A larger trial

Four nodes of 6f46935 took a million messages of 150 bytes, with a split every 300 ms up to 60 lanes, and a group that lagged. One node was killed and restarted on the way, and all were killed at the end, with sends in flight.

| | |
| --- | --- |
| the migration of 607 MB | 3.8 s, on a busy machine |
| acknowledged before the kill | 997,599 |
| read by a new group afterwards | 998,061, with none of those missing, and none twice or out of order |
| missed by the lagging group | 0 |

A retention of one second then freed all but 81 KiB of each node's store.
