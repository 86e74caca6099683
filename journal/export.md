# Getting messages out of a stopped node

**Problem.** [No command revives a log from one copy](holes.md#no-command-revives-a-log-from-one-copy). So after two lost disks, [a superseded one](bugs/superseded-by-an-old-disk.md) or a forked history, messages lay whole on a disk and could not be read.

**Decision.** `braid node export` replays each folder's log through `Lanes.apply`, and reads the lanes by their indexes. So duplicates, refused appends and offsets are decided by the code that decided them live.

| Question | Rejected | Chosen |
| --- | --- | --- |
| One node of five | An earlier export gave 505 of 1,000 messages, with a standing warning and status 0 | Each lane that a directory, a seal or a child names is accounted for, and the last lanes must cover every position |
| One intact disk of three | Status 0 would be untrue of a follower that lagged. Status 1 would not tell this from a known gap | Status 3 |
| Entries that are not known to be committed | To drop them loses the last acknowledged entry of every log, since only the next entry records its commit | They are written, and noted |
| Replicas that differ | Their union can hold two messages at one offset | The one that Raft would elect decides. The others fill its holes, up to what they share with it |
| Two histories | To merge them needs an order that does not exist | They are refused. Beside the cluster ID and the directory, the last shared message of each lane is compared: two restored clusters can have the same terms and indexes |
| A damaged index | Following only the Fenwick links loses every run that it links to | The segments' own tables are searched too |
| Entries past a bad one in the open segment | To leave them: in the check, six bad bytes in each log cut one disk's export from 19,610 messages to 9,898. To write them always: whether each was saved, and at which offset, depends on the lost entry | They are named as missing, and `--salvage` writes them |

**A wrong guess:** that two replicas which show no damage prove a log whole. In `ExportTest`'s random damage, one of them had lost the file of its open segment, which leaves no trace, and the other had stopped earlier. In 2 seeds of 12, saved messages were neither given nor named.
A replica that ends torn, or ends with a closed segment where no other does, now counts only if all the log's voters were given, and none shows damage. Without that last condition, 4 seeds of 80 still failed. A tester then showed that a lone replica with a flipped bit in its last entry passed for whole, so one voter must also end soundly.

## Speed

One folder of 1.4 GB in the page cache, a heap of 48 MB (64 MB in the last column), and four cores of a busy machine. One run each, into `wc`.

| Topic | At first | With the JVM's second compiler | And with a decoder that stops at the first byte that is not UTF-8 |
| --- | --- | --- | --- |
| One message | 1.4 s | | |
| 2 million of 150 bytes | 25 s | 8.8 s | 8.5 s |
| 1,000 of 1 MB, binary | 61 s | 41 s | 13 s |

## What each finding means

| line | meaning | what to do |
| --- | --- | --- |
| `missing: ... no folder has a replica of log N, which was on nodes [...]` | None of these nodes held the lane | Add one of those nodes' folders |
| `missing: ... is behind in log N` | The folder is older than the lane, or than its seal | Add another replica's folder |
| `missing: ... files are damaged or gone` | A bad record costs that message. A bad index costs up to its segment | Add another replica's folder |
| `missing: ... has a damaged replica` | The open segment cannot be read past a bad entry, or without its checkpoint | Add another replica's folder, or else use `--salvage` |
| `missing: the lanes of positions ...` | No folder has metadata that is recent enough to name those lanes | Add any other node's folder |
| `unproven: ... other replicas may have more` | The lane may have later messages, or children | Add a second replica, or check the last messages against their source |
| `unproven: ... if a folder is an old copy` | An old copy passes for intact, and only the third replica could show that | Add it. Or add `--vouch`, if each folder is as its node last left it |
| `note: ... may never have been acknowledged` | They were written, and the folders do not show whether they were committed. If one was not, it may also be in a later lane, under the same ID | Treat them as sends whose outcome is unknown |
| `note: ... taken from a later leader's log` | A folder has other, uncommitted messages at those offsets | Nothing, unless the cluster has two histories |

Status 3 is also given if all replicas end in a half-written entry, or a lone one has no open segment.
