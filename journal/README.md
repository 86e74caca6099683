# The journal

One file for each decision. It opens with the decision in three lines, and goes on to the problem, what was tried, the numbers, and the wrong guesses.
Diaries of runs are in [runs](runs), and the designs that lost are in [trials](trials). A page keeps the class names of its day.

**Before the code**
- [Prior art](prior-art.md): how others split shards, and 27 of their bugs, each now a test
- [The engine](engine.md): why MicroRaft, from the [trials](trials)

**The design**
- [Segments as snapshots](segments-as-snapshots.md): one way to catch up, refill and repair
- [Compaction](compaction.md): taking one topic's bytes off a shared log, and keeping the index off the heap
- [Restarted replicas](restarted-replicas.md): one rule for every disk that comes back
- [Fencing](fencing.md): reused node IDs, re-created topics and late commands
- [A review of the write path](review-writes.md): messages that looked alike, and tunnels that nobody counted
- [A review of named producers, worker sampling and relays](review-named-and-relays.md): a wrong "not written", and marks that no budget counted
- [A review of queues, budgets and scheduling](review-scheduling.md): a close that waited for memory, and topics that fill a shared disk
- [A review of the gRPC and Kafka ports](review-ports.md): memory that outlived its charge, and a late batch that nothing fences
- [A review of the logs](review-logs.md): stale witnesses and stalled repairs
- [A review of restarts and full disks](review-restarts.md): three ways to reuse a ticket, and a leader that could not deliver
- [A review of compaction](review-storage.md): four ways for a nearly full disk to stop a replica
- [A hole in the log](holes.md): power cut or damage, and why no command revives a log from one copy
- [Lost and full disks](lost-and-full-disks.md): two empty replicas, and a reserve that followers keep
- [A full replica that its log needs](full-replicas.md): rejoining without old segments, on one disk budget for the node
- [Clean restarts](clean-restarts.md): a one-use ticket, so that a restart need not wait for a node that is down
- [Disk epochs](disk-epochs.md): knowing that another disk has acted as a replica
- [Replacing a replica](membership.md): four voters and not two, and MicroRaft's ring
- [Nodes that cannot reach each other](reachability.md)
- [Failover](failover.md): slow networks, false elections, and leaders that are known to have gone
- [A producer's order](producer-ordering.md): why it never waits for a seal to settle
- [A failed send pauses its sub-key](failed-sends.md), so that no retry can reorder it
- [Clients go around a node that they cannot use](unusable-nodes.md)
- [Named producers](named-producers.md): high-water marks that belong to positions, and not to lanes
- [The gRPC API](grpc.md): a stream is an ordinary client inside a node
- [The Kafka port](kafka-port.md): a retry is dropped on evidence, never on its sequence number
- [Cloned producers](cloned-producers.md): an acknowledgement names the records that it is for
- [No group coordinator](no-group-coordinator.md); [workers sample the nodes](worker-sampling.md); and [strict or relaxed](strict-or-relaxed.md) lineage
- [Handlers](handlers.md): one scheduler for batches and concurrent calls, and a slice that stays while its calls run
- [Poison messages](poison.md): bad message, bad worker or outage; and why brokers write the dead letters
- [A review of groups and workers](review-groups.md): hung calls, runs of poison messages, and a report that stopped a node
- [A review of the last fixes](review-late-fixes.md): two stalls, when large poison messages fill a worker's buffer, and how eviction ended them
- [A node's threads](node-threads.md), and [clocks](clocks.md) that are wrong, or that move
- [A log's time](log-time.md): why nothing expires by a wall clock, or by a stale directory
- [Security](security.md), and [the console](console.md)
- [The house](house.md): which classes were parted or renamed, and which were left

**Speed and size**
- [The baseline](runs/baseline.md), and [the measured runs](runs/round-one.md), bad ones included
- [The runs of round two](runs/round-two.md): gray failures, and ledgers that batch, call out or commit slowly
- [The cost of a message](cost-of-a-message.md): where a flash sale's time goes; and [lingering and batching](batching.md), with the CPU by kind of work
- [Overload must make batches larger](overload-batching.md): why a sale collapsed when CPU was short; [what is left of a message's cost](cost-by-kind.md); and [the runs that followed](runs/cpu.md)
- [Relays](relays.md), and warm paths for a split; [the runs of the tenth](runs/tenth.md), and [the first ones](runs/first-scale.md)
- [A sale must need no new memory](fresh-memory.md)
- [When to believe that a lane is hot](noticing.md)
- [Sudden events](sudden-events.md): six reasons why a cliff cost 200 ms
- [Slices for workers, lanes for brokers](slices.md), and [what delivery costs](delivery-cost.md) with slow workers, idle lanes and stopped groups
- [One scan for all slices](backlogs.md) of a backlog
- [What grows with the cluster](scale.md), and [with lineage, groups and producers](age.md)
- [An idle node, and its start](idleness.md)
- [Cold nodes](cold-nodes.md): after an outage, and at a hand-back
- [Narrow links](narrow-links.md): a retry adds no load to a full one
- [Catching up](catching-up.md) after lanes have fallen out of memory
- [Overload must not feed itself](overload.md)
- [Shedding on the delay that producers see](delay.md)
- [Fewer rules](fewer-rules.md): CUSUM, one AIMD window and deficit round robin; [the AOT cache](aot-cache.md) lost
- [Turning rules off](ablation.md): which of them does the scorecard miss?
- [Merging](merging.md): one seal across logs, by two-phase commit
- [A broker that is full, though no lane is](relief.md)
- [Tenants](tenants.md): one memory budget, fair queues and quotas

**Releasing**
- [One API package, and a client in three jars](public-api.md)
- [Format versions](format-versions.md): a value is written in the oldest format that holds it
- [Founding, rotation, containers and the demo](founding-and-rotation.md)

**Evidence**
- [Bugs](bugs.md), and how each was found
- [The guards](guards.md): does each test fail without its guard?
- [The simulation](simulation.md), its [scripted loads](scripted-loads.md), and [swarm testing](swarm.md): why 100,000 seeds missed 13 bugs
- [The benchmark's runner and checker](benchmark-runner.md)
- [An hour of chaos](runs/chaos.md)
- [A fresh machine](runs/fresh-machine.md): every command in the docs, as a newcomer would run it
- [The independent audit](runs/audit.md), and [changes to fault tests](test-changes.md)
