# The replication engine: MicroRaft 0.9, behind guards

**Decision.** Consensus is MicroRaft 0.9, behind guards that may only refuse or delay what it would do.
It is handed its clock, threads and store, so its log is the message store and the broker can be simulated.
One log carries many lanes.

**The problem.** Braid must sync every write on two of three machines, and still cost less than a Kafka that
syncs none. Its producers cannot batch: each sends 75 messages a second over 2,000 lanes. We did not want
to write an election or a commit rule of our own, so we measured three libraries and a floor with no consensus.

## Options

Three processes on one 32-core machine and one disk, fsync on, 256-byte messages arriving one at a time, one
log a node. These are single short runs: trust the large ratios, not the small ones. The programs and their raw
output are in [trials/](trials/README.md).

| Engine | p99 at 5,000/s a node | CPU s per million | Top rate a node | Opening a log |
| --- | --- | --- | --- | --- |
| [No consensus](trials/microraft/RESULTS.md) | 2.0 ms | 88 | 400,000/s | |
| [**MicroRaft 0.9**](trials/microraft/RESULTS.md) | 2.2 ms | 91 | 400,000/s | 4 ms |
| [BookKeeper 4.18](trials/bookkeeper/RESULTS.md) | 4.8 ms | 148 | 200,000/s | 8 ms |
| [Ratis 3.3](trials/ratis/RESULTS.md) | 6.7 ms | 307 | 200,000/s | about 100 ms |

- **BookKeeper** lost 100 acknowledged entries when a bookie came back with an old copy of its disk, with or
  without its integrity check. It writes every byte twice, and brings ZooKeeper and 69 jars.
- **Ratis** is the best maintained. But its log store can neither be replaced nor serve old reads, so we would
  write twice too; and it makes its own threads and reads the real clock, so it cannot be simulated.
- **SOFAJRaft** was read, not run: four threads a group, a blocking store and static clocks.
- **MicroRaft** costs 3% over the floor. It is handed its clock, executor, transport and store, so its log can be our
  message store, and the whole broker can run in a seeded simulation. That decided it.

The same trials chose **one log for many lanes** over a log for each. With seven logs a node instead of one, Ratis used
718 CPU seconds per million rather than 307, and MicroRaft 111 rather than 91. CPU follows entries and syncs, not messages.

## What we accept

MicroRaft is small, mostly one author's, and we found no named production user. The source just before 0.9 counts
acknowledgements from an earlier term, so **never use an older version**. We read it and found these; the first three
are reproduced in [T.java](trials/microraft/flaws/T.java).

| Flaw | Seen | Remedy |
| --- | --- | --- |
| With four voters it commits on two copies | two sides each acknowledged a different entry at index 5 | at first, never have four; now, [hold back acknowledgements until three have it](membership.md) |
| A new leader probes a lagging follower one entry a round trip | no commit for 20 s | the follower says where its log ends, and the leader goes straight there |
| A leadership transfer waits on entries in flight | writes refused for a heartbeat period | hold proposals until the target matches, then transfer |
| `flush()` is meant to block | p99 of 21 ms rather than 2.7 | return at once; replies, and the leader's own copy, wait for the sync |
| Its log lives on the heap | a follower stopped for 5 s never saw 26 MB of each log | entries are handles into our store; segments are copied before a snapshot is installed |
| Timeouts are whole seconds | failover in 2.3 s; 0.5 s with a faster clock | scale the clock |
| It trusts any disk it restarts from | by reading | a restarted replica is silent until both others have told it where they are |

It also has no pipelining, so slow disks and long links will widen the gap to the floor. If the simulation finds a flaw
that cannot be closed from outside, the way out is Ratis. Each remedy has [a test that fails without it](guards.md).

## Wrong guesses

- Holding outgoing messages until the sync looked like enough for group commit. It is not: the leader counts its own
  unsynced copy, so incoming acknowledgements must wait too. That put the leader's disk in every quorum. The
  product instead tells MicroRaft when the leader's copy is synced, so any two disks commit.
- Kafka keyed by merchant is an easy mark: 65 s for the hot merchant's lane-mates. Keyed by merchant and order it holds
  [46 ms](trials/kafka/RESULTS.md) without fsync (1,597 ms with). That is the rival to beat.
