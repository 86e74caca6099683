# Segments are the same on every replica, and MicroRaft never gets a snapshot

**Decision.** The leader marks the entry that closes a segment, so segments are identical on every replica.
A replica that is far behind fetches a checkpoint and files, and restarts its Raft node from them.
MicroRaft's own snapshots are empty.

Since this was written, replicas also [compact](compaction.md) closed segments, each by itself.

**Problem.** The log's segments are the message store, so a replica that is far behind needs gigabytes of files, not a
state. MicroRaft installs a snapshot from memory, at once, and counts the follower as current. The design said: make the
snapshot a manifest, and get the files to the follower before handing it over.

**Options.**
1. As designed. The leader must keep the files of *MicroRaft's* snapshot, which retention may already have dropped, and the
   adapter must park MicroRaft's chunk exchange for the minutes that a copy takes.
2. One segment for each of MicroRaft's snapshot intervals. Simple, but entries run from 60 bytes to 1 MB, so segments would too.
3. Chosen. The leader marks the entry that closes a segment, inside the entry. So segments, and their indexes, are byte for
   byte the same everywhere. Each closing entry is followed by a checkpoint. A follower that is behind is sent an empty append
   marked `gap`; it fetches the peer's *latest* checkpoint and the files that it lacks, and restarts its Raft node from disk.

**Why.** One mechanism serves four needs: a lagging follower, a new learner, a wiped disk, and the repair of one damaged file
(fetch by name, compare a checksum). Installing is the same code as starting. MicroRaft's snapshots are empty, and serve only
to let it forget entries; the one coupling left is that a segment also closes at each multiple of its interval.

**Decided at apply time, not by the leader.** I first meant the leader to assign offsets, so that a segment would describe
itself. That needs speculative state for what is in flight. Deciding in `Lanes.apply` needs none, and any order of commands is
safe. The price: a refused append can be in a segment and not in the index, so a closed segment's index is rebuilt by fetching
it from a peer, and not from the segment alone. The open segment's index is rebuilt by replay.

**Gate 2 was changed.** The design held incoming acknowledgements until the leader's own sync, which puts the leader's disk in
every quorum and fails with one voter. We drop MicroRaft's flush task instead, and tell it the synced index ourselves. Any two
disks then commit. This, and the jump past a mismatch, use MicroRaft's implementation classes: the version is pinned, and all
of it is in `log.raft`.

**A wrong guess.** The design's cure for slow probing was for the follower to answer "success" at its commit index. That does
nothing when the index is 0, or below what the leader remembers of a follower whose disk was rolled back. The follower now
says where its log ends, and the leader jumps there.
