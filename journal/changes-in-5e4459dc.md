# What changed between c79de7e and 5e4459dc, and why

Every change of format, protocol, API or default. Each link leads to the bug that needed it.

| you have | what happens |
| --- | --- |
| A data folder of c79de7e | It opens, with its messages, their IDs and its groups' progress. It cannot go back: keep a backup |
| An old release, on a folder that this one has opened | It stops with `the data folder belongs to node -1, not to node 1`, and [changes no data](bugs/old-release-on-a-new-folder.md). Start this release again |
| A running node or client of c79de7e, or of 6153070b | It is refused by name, in both directions. So stop the whole cluster to upgrade, and upgrade the clients with it |
| A program that was written for it | It compiles, unless it implements one of our interfaces, or builds a `NodeReport` or a frame. Read [the API](#the-java-api) |

## The Java API

| change | old code |
| --- | --- |
| A failed send is retried with `Producer.resend`, if `SendException.isRetriable` ([why](bugs/retry-after-unknown.md)) | A retry with `send` is refused, with an error that names `resend` |
| A limit on attempts counts only `PoisonMessageException` ([why](bugs/partial-outage-dead-letters.md)) | **Runs, but dead-letters nothing.** Its poison messages wait for an operator |
| `MessageId` has a third part, `fingerprint`, in its text too ([why](bugs/clones-share-ids.md)) | A ledger that keys on the other two works, and stays exposed to cloned producers. `PostgresLedger`'s table needs the new column |
| Threads that share a sub-key attach their retry while they hold the producer's monitor ([why](bugs/callback-attached-late.md)) | May leave that sub-key paused |
| `Admin.alterTopic` also takes `TopicChanges` ([why](bugs/concurrent-alter.md)) | Replaces every setting, as before |
| A callback may not flush a producer of another thread ([why](bugs/callback-across-threads.md)) | Throws |
| A send to a paused sub-key may fail through its future ([why](bugs/send-in-a-callback.md)) | Must not rely on a throw |
| A send that came while its sub-key was paused fails, even after `resume` ([why](bugs/held-across-a-gap.md)) | Must resend it, or resume again |
| So does a send that is waiting for room when its sub-key is resumed ([why](bugs/waiting-across-a-gap.md)) | Must resend it, or resume again |
| `Producer.stats()` never waits for the client's thread ([why](bugs/stats-of-another-producer.md)) | May miss what that thread has yet to do |
| No call begins after `Worker.abort()` ([why](bugs/calls-after-abort.md)) | |
| An error on a client's thread stops all producers and workers of that `Braid` ([why](bugs/client-thread-dies.md)) | Must make new ones |
| `Admin.vouch` also takes a node's ID ([why](bugs/vouch-reaches-another-node.md)) | |
| A send that waits for room keeps its turn among those of its sub-key ([why](bugs/waiting-sends-overtake.md)) | One in a callback is refused if another is waiting |
| `Admin.inspect` can throw, and a topic's JSON has `partial` ([why](bugs/topic-owner-is-told-lies.md)) | |

Also new are [`cluster health --node`](bugs/healthy-after-a-failed-restart.md) and [the metric `braid_disk_reserved_bytes`](bugs/false-health.md).

## New refusals

- A split or move by hand, a new topic or a new group, when [the lanes are used up](bugs/splits-by-hand.md); and [a ninth sooner](bugs/no-quota-by-principal.md) for a principal that does not administer `*`.
- A topic's delete, as unavailable, [while any log is down](bugs/send-after-delete.md).
- A start at a time, [until the controller has heard from a log](bugs/start-at-boot.md); and [one far ahead](bugs/future-start.md), once the clocks have gone far back.
- A cluster that is restored from [copies of different ages](bugs/uneven-backup.md), [a folder that is newer than the backup](bugs/node-newer-than-the-backup.md) (also than [one of c79de7e](bugs/newer-than-an-old-backup.md)), and [one that a backup was copied over](bugs/restore-over-a-folder.md).
- A `disk-reserve-bytes` of [less than two segments](bugs/large-segments-on-full-disks.md).
- A dead-letter topic [whose retention is limited](bugs/short-dead-letter-retention.md), and a release [from beyond the last dead letter](bugs/release-ignores-from.md).
- Growing a local cluster [that was founded with under three nodes](bugs/grown-cluster-has-one-copy.md).
- A vouch for [a disk that another has superseded](bugs/readmitted-disk.md).
- The same `credentials` command, [a second time](bugs/credentials-are-not-renewed.md); founding a cluster of one with an `id` and [no `--format 1`](bugs/seedless-node-passes-health.md); and a key with U+FFFD, [except through `produce --json`](bugs/mangled-key.md).

## Defaults

- [Buffers](bugs/no-memory-budget.md), [deduplication](bugs/deduplication-fills-the-heap.md) and [tunnels](bugs/tunnel-backlog.md) share a budget that follows the heap. A worker's `bufferBytes` counts decoded messages too.
- Beside other topics, [one topic cannot use all of a disk](bugs/one-topic-fills-the-disks.md). The reserve is [at least two segments](bugs/large-segments-on-full-disks.md).
- [Timestamps go back](bugs/timestamps-go-back.md) if the clocks do, by over 30 days.
- A failing message that takes a worker's whole buffer [backs off before each pair of attempts](bugs/failing-message-takes-the-buffer.md), and not between them.
- A new leader may shed lanes [after 2 s](bugs/sudden-overload.md), and not 5. A seal waits [2 s at most](bugs/wide-freeze.md) for other logs.
- [Sealed lanes count](bugs/sealed-lanes-have-no-limit.md) against a topic's automatic splits. A lane inherits [at most 12 MiB](bugs/parked-too-much.md) of parked sub-keys.
- A restarted replica may rejoin on [a pledge](pledges.md). A node that [takes no new connections](bugs/no-new-connections-for-workers.md) hands over its logs.
- Segments [close early](bugs/full-follower-and-a-lost-one.md) while a voter is short of room. A send of 128 KiB or more [waits 400 ms](bugs/large-send-is-hedged.md) for its relay.

## The protocol

It is [version 5](../docs/protocol.md), and was 1. For clients, these are new: [the fingerprint](bugs/clones-share-ids.md), [`Receiving`](bugs/large-message-on-a-slow-link.md), [changes to a topic](bugs/concurrent-alter.md),
[calls through a tunnel](bugs/admin-does-not-detour.md), [frames that are 1 KiB longer](bugs/unsent-entry.md), [eras in times](bugs/timestamps-stay-ahead.md), [`Failed.failingKey`](bugs/run-of-bad-orders.md), [a `Vouch` that names its node](bugs/vouch-reaches-another-node.md), [a `Progress.received` of -1](bugs/buffer-overrun.md), and fields in a node's report.
An `Assign` [cancels a `Revoke`](bugs/isolation-pauses-the-slice.md). A worker's link [serves one group](bugs/revoked-progress.md). Many messages between nodes have changed too, such as [the echo](bugs/stutter-hides-a-narrow-uplink.md), [the heartbeat](bugs/pledge-returns-unnoticed.md) and [the directory's updates](bugs/released-pledge-returns.md).

## On disk

| where | what is new |
| --- | --- |
| A record | [4 bytes](bugs/clones-share-ids.md); and a dead letter has one more header |
| An entry's header | [A secret](bugs/frames-in-messages.md), in place of the leader's time of day |
| A log's commands and checkpoints | That secret, [an era](bugs/timestamps-stay-ahead.md), and [the sizes of large topics](bugs/one-topic-fills-the-disks.md) |
| An index | [Rows for refused appends](bugs/refused-appends-fill-disks.md) |
| A replica's folder | [The file `epochs`](bugs/readmitted-disk.md), with [its pledge](pledges.md) |
| The data folder | [An empty file, `start-…`](bugs/restore-over-a-folder.md) |
| The file `node/directory` | [The node's ID is negated](bugs/old-release-on-a-new-folder.md) |
| The directory, and the controller's log and checkpoints | [The controller's terms](bugs/node-newer-than-the-backup.md), the pledges, [its restarts and its last lasting change](bugs/released-pledge-returns.md), and [its replicas' epochs](bugs/pledge-returns-unnoticed.md) |

What all this cost in time is in [the journal](round-three.md#what-the-fixes-cost).
