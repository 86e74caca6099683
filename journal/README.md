# The journal

One file for each decision: the problem, what was tried, the numbers, and the wrong guesses.

**Before the code**
- [Prior art](prior-art.md): how others split shards, and 27 of their bugs, each now a test
- [The engine](engine.md): why MicroRaft, from the [trials](trials)

**The design**
- [Segments as snapshots](segments-as-snapshots.md): one way to catch up, refill and repair
- [Compaction](compaction.md): taking one topic's bytes off a shared log, and keeping the index off the heap
- [Restarted replicas](restarted-replicas.md): one rule for every disk that comes back
- [Fencing](fencing.md): reused node IDs, re-created topics and late commands
- [A controller that has lost changes](lost-changes.md): no ID until the logs have reported, and a merge of two directories
- [Seals, nodes and members that were lost with the controller](lost-lineage.md): logs commit them again, and rival lanes are merged
- [Old disks of a controller that has moved](retired-controller.md): it keeps dialling their addresses, and they stop
- [A refused node's messages](final-copy.md): it copies them into the cluster before it stops.
- [A restore is declared](declared-restore.md): a new cluster ID, and where it is kept
- [A review of the write path](review-writes.md): messages that looked alike, and tunnels that nobody counted
- [A review of the logs](review-logs.md): stale witnesses and stalled repairs
- [A review of compaction](review-storage.md): four ways for a nearly full disk to stop a replica
- [A hole in the log](holes.md): power cut or damage, and why no command revives a log from one copy
- [Reading, archiving and restoring a topic](archive.md): a group that copies, and a restore in passes
- [An archive's progress follows its manifests](progress-follows-the-manifest.md): why a copier waits, and for what
- [A second site](mirror.md): watermarks for each source lane, roles in names, and groups placed by samples
- [Getting messages out of a stopped node](export.md): what an export can prove, and what it only names
- [Lost and full disks](lost-and-full-disks.md): two empty replicas, and a reserve that followers keep
- [Copying a replica](copying.md): a window that yields to commits, from both peers
- [When a replica moves](outages.md): large logs wait, moves are called off, and the controller leaves a lost zone at once
- [Replacing a replica](membership.md): four voters and not two, and MicroRaft's ring
- [Nodes that cannot reach each other](reachability.md)
- [Stopping for small reasons](small-reasons.md): a blocked log, a quota, open files and names
- [What the budgets and the new guards cost](cost-of-budgets.md)
- [The data path: frames, and who owns a buffer](data-path.md), and its targets beside every run
- [Batch frames, and a node's cost for each message](batch-frames.md)
- [Runs at full size](full-size-runs.md)
- The manual's figures before 0.3.0: [on one machine](figures-before-0.3.0.md), and [at scale, real and simulated](scale-figures.md)
- [A cost of CPU in the simulator](simulated-cpu.md), under which a lost zone fails there too
- [Where the time goes](where-time-goes.md) on 300 brokers and on 90: a tail of slow machines, spent in producers
- [A quiet message's packets and waits at full size](packets-and-waits.md), and TLS's handshakes there
- [Eighteen brokers, each with its full load](eighteen-brokers.md): BBR, naps and ticks are not what makes the tail
- [The loop works its own sockets](loop-sockets.md)
- [One loop with helpers, or several loops](several-loops.md)
- [Front loops](fronts.md) take a loaded node's clients' sockets
- [Crowds, and a node that is full](crowds.md)
- [A boundary between a log and its node](log-boundary.md)
- [Logs take threads](log-threads.md) while their node is busy
- [What limits `bulk`](bulk-limits.md)
- [Checkpoints](checkpoints.md): encoding them off the loop, and other work that grew with topics and lanes
- [Compression](compression.md): closed segments, by the compactor; and where a replica's other writes come from
- [Cheaper syncs: filler ahead of small entries](cheaper-syncs.md)
- [A restart that counts as a pause](resuming.md): built and modelled, and why it is not in the product
- [An offset names its history](history-stamps.md), so that nothing more is lost after a rollback
- [Failover](failover.md): slow networks, false elections, and leaders that are known to have gone
- [A producer's order](producer-ordering.md): why it never waits for a seal to settle
- [A failed send pauses its sub-key](failed-sends.md), so that no retry can reorder it
- [The flat producer](flat-producer.md): batches in both directions, and why there is no ring
- [Waiting for room](waiting-for-room.md): a send gets its ID before it waits, and only the next thread is woken
- [Named producers](named-producers.md): watermarks belong to positions, and follow a seal in pages; and [a review of their first form](review-named.md)
- [Second copies of a replay](second-copies.md): a change of principal, rows that have expired, and names that a log has dropped
- [Unproved rows](unproved-rows.md): why a replay confirms nothing that it cannot prove
- [Proving duplicates](proving-duplicates.md): the leader reads the record back
- [Clients go around a node that they cannot use](unusable-nodes.md)
- [Cloned producers](cloned-producers.md): an acknowledgement names the records that it is for
- [Confirmed rows](confirmed-rows.md): a producer confirms its answers, and one floor stands for its rows
- [No group coordinator](no-group-coordinator.md), and [strict or relaxed](strict-or-relaxed.md) lineage
- [Handlers](handlers.md): one scheduler for batches and concurrent calls, and a slice that stays while its calls run
- [Poison messages](poison.md): bad message, bad worker or outage; and why brokers write the dead letters
- [Messages that kill or hang their workers](deadly-messages.md): a search in growing steps, and a worker that gives up
- [A review of groups and workers](review-groups.md): hung calls, runs of poison messages, and a report that stopped a node
- [A review of the last fixes](review-late-fixes.md): two open stalls, when large poison messages fill a worker's buffer
- [A node's threads](node-threads.md), and [clocks](clocks.md) that are wrong, or that move
- [A log's time](log-time.md): why nothing expires by a wall clock, or by a stale directory
- [Starts by age](starts-by-age.md): why a seek may land early and never late, and whose clocks count
- [The gateway](gateway.md): a gRPC stream is an ordinary client inside a node
- [Vouching](vouching.md): how a gRPC worker keeps its calls when its gateway fails
- [The Kafka port](kafka-port.md): exact versions, and a connection that begins with a retry
- [What each interface costs](interfaces.md), and the two worst gaps
- [Leader IDs for librdkafka](kafka-leader-ids.md): three, and an answer that hangs up on the other two
- [Fixed partitions](partitions.md): lanes that all have every position, written as a standby is
- [Kafka consumers](kafka-consumers.md): a second port, offsets that no other copy has, and commits as cursors
- [Kafka's groups](kafka-groups.md): members kept in their partitions, where commits are fenced
- [The bridge into Kafka](bridge.md): one message of a sub-key at a time, and no fencing
- [Client telemetry](telemetry.md): optional libraries, and no wrappers
- [Security](security.md), [certificates that are renewed under a running node](certificates.md), [quotas for each principal](quotas.md), [what an operator deploys](deployment.md), and [the console](console.md)
- [Defaults of the command line](command-line-defaults.md): comments in settings, answers instead of pipes, and guarded deletes
- [The house](house.md): which classes were parted or renamed, and which were left
- [The shape of the manual](manual.md)

**Speed and size**
- [The baseline](baseline.md), [the runs of round one](runs-round-one.md), and [what went wrong in them](runs.md)
- [Beside the peers](peers.md): how Pulsar was fitted to the same runner and checker, and what small runs showed
- [The last runs on one machine](last-runs.md): the final code in turn with the release and the first version, and each target
- [Runs after the traces and pacing](quiet-runs.md): each target beside its measurement, and the stage behind each miss
- [What is left of the sale's CPU and pauses](sale-costs.md): a larger young generation, and switches flipped at random within runs
- [The runs of round two](runs-round-two.md): gray failures, and ledgers that batch, call out or commit slowly
- [The cost of a message](cost-of-a-message.md): where a flash sale's time goes; and [lingering and batching](batching.md), with the CPU by kind of work
- [A sale must need no new memory](fresh-memory.md)
- [When to believe that a lane is hot](noticing.md)
- [Sudden events](sudden-events.md): six reasons why a cliff cost 200 ms
- [Slices for workers, lanes for brokers](slices.md)
- [Large orders](large-orders.md): work that only one call at a time can do
- [A surge gets what is left](surges.md): a sale that its ledger cannot take waits by itself
- [A busy ledger](busy-ledgers.md): a sale leaves its lane though no worker is spare, and a worker serves the oldest message first
- [What makes other keys late at a sale's peak](short-of-cores.md): loops that wait for a core, and nine changes that did not help
- [When a node's loop gets help](helpers-by-need.md): what fronts and log threads cost a sale on 32 cores, and when they now begin
- [A producer that puts quiet keys first](quiet-producer.md), and gathers when it is busy: why packing a backlog did not end its pauses
- [A send with no future](send-listener.md), and a benchmark that keeps its state flat: shorter pauses, and no less CPU
- [Turns for a surge, in place of a rate](surge-turns.md): a patch that may replace pacing
- [Announcing a sale](announced-sales.md): the topic lists the keys, and its leaders do the seals
- [Forwarding](forwarding.md): the input's log commits a handler's outputs with its progress
- [Workers sample the nodes](worker-sampling.md), and what pages, progress and leases cost in packets
- [What a message costs a worker](delivery-cost.md), for each style of handler
- [Passing a stuck sub-key](passing.md): holds in the children, and no copy
- [One scan for all slices](backlogs.md) of a backlog
- [News of a split](split-news.md): every node tells some producers, so that the parent refuses few
- [Traces](traces.md): where a sale's slow messages spent their time, and what that changed
- [A cheaper controller](cheaper-controller.md): lanes as runs, and changes down a tree of nodes
- [Added nodes](added-nodes.md) take their share of traffic and bytes
- [What grows with the cluster](scale.md), and [with lineage, groups and producers](age.md)
- [An idle node, and its start](idleness.md)
- [Cold nodes](cold-nodes.md): after an outage, and at a hand-back
- [Narrow links](narrow-links.md): a retry adds no load to a full one
- [Relays](relays.md): a tick, relays that a machine shares, and why one connection lost a third time
- [A node that keeps stopping](stopping-nodes.md) gives up its logs
- [Pacing only what stands](standing-queues.md): short batches first, only for the largest keys, and no rise while commits are slow
- [Pacing a sale that fits, and what its clients cost](slight-delays.md): a paced key still lingers, and a slight delay buys only short batches
- [Pacing a sale that is too large](pacing.md), and why a rate that follows delay lost
- [Overload must not feed itself](overload.md), and [being late must add no load](collapse.md): the collapse at 300 brokers
- [Shedding on the delay that producers see](delay.md)
- [The feedback loops of 0.3.0](loops.md), with their thresholds and tests
- [Turning rules off](ablation.md): which of them does the scorecard miss?
- [Merging](merging.md): one seal across logs, by two-phase commit
- [A broker that is full, though no lane is](relief.md)
- [Balance by room](balance.md): logs and lanes leave a loop that is nearly full
- [Fair senders](fair-senders.md): how a full node shares itself between relays and other clients
- [Starved machines](starved-machines.md): why a few paths stood still after a lost zone, while the rest recovered
- [Judging a node against its peers](churn.md)
- [Tenants](tenants.md): limits at the decoder, and a fair share of the loop
- [Stored formats](stored-formats.md): one number, and `@Since`
- [Releases' names](release-names.md): one version in every package, and the freeze of format 6
- [Rolling upgrades](rolling-upgrades.md): frames that say their format, and a format that spreads
- [Migrating 6f46935](migration.md): a whole cluster at once, into a frozen layout

**Evidence**
- [Bugs](bugs), a page for each; and [those of earlier rounds](bugs.md)
- [Round three](round-three.md): the check, and leads that are left
- [What changed in 5e4459dc](changes-in-5e4459dc.md), with the bug behind each change
- [The check, since 5e4459dc](check-since-5e4459dc.md), [on the new data path](check-new-data-path.md), [a rehearsal](check-rehearsal.md), [the last check](last-check.md) before a5a6928b, [the one since](check-since-a5a6928b.md), [the one since fb4bf858](check-since-fb4bf858.md), [the one before 0.3.0](check-before-0.3.0.md), and [the one after it](check-after-0.3.0.md)
- [The work that was refused](refused-work.md) in round two, and what was taken from it
- [The guards](guards.md): does each test fail without its guard?
- [The simulation](simulation.md), its [scripted loads](scripted-loads.md), and [swarm testing](swarm.md): why 100,000 seeds missed 13 bugs
- [The benchmark's runner and checker](benchmark-runner.md), and [making a large run cheap](large-runs.md)
- [The last fresh seeds](last-seeds.md), and [the timings and seeds of 0.3.0](last-timings.md)
- [An hour of chaos](chaos.md)
- [A fresh machine](fresh-machine.md): every command in the docs, as a newcomer would run it
- [The independent audit](audit.md), and [changes to fault tests](test-changes.md)
- [Commands that are late, misdirected or answered by a deposed leader](commands.md)
- [Invariants that catch the next fault](invariants.md)
- [What the documents admitted](admitted.md), and [leads that nobody has shown](leads.md)
- [Tests of real processes on a busy machine](steady-ci.md)
