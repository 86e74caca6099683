# A review of compaction and retention

**Decision.** A reviewer who wrote none of it found four ways for a nearly full disk to stop a replica for good, and no way to lose a message.
A replica whose refill does not fit now compacts by its peer's checkpoint. A node's rewrites share one budget, and a repair checks for room.
All four are in `TightDiskTest`, and failed before the fix.

## Findings

| Trigger | Effect | Cause | How likely |
| --- | --- | --- | --- |
| A node returns after a topic was deleted or expired. Its disk is not full, but cannot hold both that topic and what it missed | It never catches up. With 500 KiB outside the reserve it stayed down; with 500 KiB *inside* it recovered | Only a full replica asked its peers what was left, and a refill drops only whole segments | High: a disk over half used, an absence as long as the retention, and any trickle with a longer one |
| A full node returns, and its peers have merged its last segments with later ones | It never catches up | It cannot adopt a segment that runs past its own log, and the refill that could has no room | Medium: a small trickle makes wide merges |
| A small topic is deleted on full disks, with `logs-per-node` 2 | No node frees anything, even after every topic is deleted | Each of six replicas borrowed a quarter of the free space. A write to a full disk blocks its queue, and the deletes behind it | Medium, with five or more replicas on a node. It needs only the operator's usual remedy |
| Another program leaves less free space than a segment, and the peers compact | The follower still holds 12 MB after every topic is deleted | `SegmentRepair` fetched without checking for room, and blocked the same queue | Low |

For the first two, I considered letting a refill delete the segments that it will replace. That drops retained messages before their copy is durable, and a peer
takes a missing segment for a trimmed one. The peer's checkpoint is a committed fact, and says which runs are garbage wherever either replica's files begin and end.

## What held, by reading only

- A checkpoint that omits trimmed segments: a missing file or row always throws, so a read fails and never skips. No replica can lead without the trim.
- `Archive.replace` compares with the latest list, so the loser of a race between a rewrite and a repair discards its files. `SnapshotFetcher.combined` reads that list in the same step as the install.
- The order of writes in a rewrite: drafts, renames, checkpoint, deletes. Recovery removes whatever the checkpoint does not name.
- A peer's list of segments is bounded by its durable checkpoint, and names damaged files too, so an absence there follows from a commit.
- `Adoptions.firstLogBehind`, for splits and for merges across logs: a child that the controller has not heard of carries the version of the log that sealed.

I wrote no new test for these, and ran nothing on real processes.

## Still open

None of these was reproduced.

- Each rewrite saves the whole checkpoint, and encodes it on the event loop. With 40 MB of deduplication state, a deleted trickle in 8,000 segments would write 320 GB.
- Repairs are not charged to `RewriteBudget`. Each may take half of what is left of the reserve, so several at once could still fill a disk.
- If the trims came after the peer's last checkpoint and its log is then idle, the second finding lasts until a segment next closes.
- `GroupOvertaken` names the group's limit but not the topic's retention. A report that was made before retention was raised can stop the group after it. Nothing is lost, but the group needs a seek.
- A rewrite and a failed repair can produce the same file name, and the repair's `discard` may delete it just before the rewrite adopts it. The scrubber would fetch it again.
