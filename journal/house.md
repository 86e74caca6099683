# The house

**The problem.** We read the code as a newcomer would, following one message from `send` to the handler, and one split from
heat to release. The path itself ran one way. But five classes were over 400 lines, several held two ideas, and some names
meant two things.

**The proof.** The simulator folds every frame and every write into a digest. For each batch of changes, at least 40 seeds of the
whole system and 40 of the log alone gave the same digests before and after. `net`, `server`, `view` and `cli` are outside the
simulator, so they have only their own tests. No format changed, and a message gained no allocation.

## Parted

| class | what left it |
| --- | --- |
| `Lanes` | `LaneIds` (numbers and reservations), `Grants` (first cursors) |
| `ClusterMetadata` | `Lineage` (lanes and seals), `Routing` (what clients are told) |
| `Raft` | `Followers` (sending entries), `Outgoing` (what waits for a sync) |
| `Replica` | `Directive` (what the directory says, and whether it is too old), `Shelf` (its folder) |
| `ProducerCore` | `Hedges` (when to try another relay) |
| `Sealer` | `Nursery`: a seal has two sides, in different logs, and one class was both |
| `Weaver` | `ByHand` (an operator's seals) |
| `Governor` | `RollCall` (which nodes are alive) |
| `Keeper` | `Retention` |

## Renamed

| was | is | because |
| --- | --- | --- |
| `node.Follower` | `MetadataCache` | a follower is Raft's |
| `raft.Member` | `Endpoint` | a member is a group's worker |
| `controller.Catalog` | `Decisions` | the catalog is the topics and groups |
| `disk.Directory` | `FolderLife` | the directory is the controller's state |
| `view.Lineage` | `Timeline` | it lays lineage out in time |
| `core.Slice` | `HeldSlice` | a slice is replicated; this is one in a worker's hands |
| `net.Link`, `net.Inbox` | `NettyConnection`, `Ferry` | the client has one of each, and they are on the message's path |
| `cli.Session` | `ClusterOptions` | a session is a node's side of a connection |
| two `Rehearsal`s | `SaleRehearsal`, `SealRehearsal` | a node rehearses a sale, and a client only a seal |

## The second reading: metaphors

Tuning by many hands left classes named for a picture in their author's mind. A newcomer had to open each to learn what it did. They are now named for what they do.
120 seeds of the system and 120 of the log gave the same digests before and after. The tables above keep the names of their day.

| where | was, and is |
| --- | --- |
| `broker.node`, `lead` | Anteroom `AppendRouter`, Lookout `LeaderLocator`, Keeper `Housekeeper` |
| `broker.seal` | Weaver `SealPlanner`, Nursery `Reservations`, ByHand `ManualSeals`, Relief `LoadShedder`, Room `MoveAdmission` |
| `broker.group`, `lane` | Gate `ParentGate`, Sweep `BacklogReader`, Dealer `StretchReader`, Throttle `BacklogThrottle`, Lasting `RecentMinimum`, Pile `PageBuilder` |
| `broker.cluster`, `relay` | Echoes `NetworkProbe`, Sounding `PeerProbe`, Crowd `InboundLoad`, Flight `RelayWindow` |
| `broker.controller`, `access` | Governor `ControllerLeader`, RollCall `Liveness`, Guard `AccessControl`, Allowance `RateLimit` |
| `log` | Canvass and Ballot `RequestVote` and `Vote` (Raft's own words), Handles `RaftStorage`, Succession `EarlyElection`, Mender `Scrubber`, Shelf `ReplicaFolder` |
| `client` | Courier `NodeRouter`, Maps `MapFetcher`, Stopwatch `HandlerTimer` |
| `net` | Ferry `LoopInbox`, Hoards `SlowClients`, Lobby `TlsAcceptor`, Usher `HandshakeThread`, Turnstile `HandshakeLimiter`, Stranger `HelloGate`, Places `ConnectionSlots`, Shortcut `DirectWriter`, Threads `ClientThreads` |
| `server` | Given `GivenSettings`, Linking `ClassLinker` |

Three classes were parted. Steward became `Leadership`, over `FollowerProgress`, `LeadershipTransfer` and `Membership`. `UnansweredSends` left `BufferedProducer`, and `Folders` left `FolderLife`.

The reading also found [bugs](bugs.md), all in code that the simulator does not run, or runs only at small sizes. The worst was in the list that
`UnansweredSends` replaced: it was unlinked only from its head, so one stuck send kept every later one in memory.

## The third reading: cycles and full files

24 seeds of the system and 40 of the log gave the same digests before and after all of these together.

| was | is |
| --- | --- |
| `Session` served clients, peers and tunnels, told apart by flags and nulls | It holds the connection, and one stage at a time: `Handshake`, then `ClientSession` or `PeerSession` |
| An empty read meant "damaged" or "just compacted" | `ReadResult` is `Found`, `Retry` or `Damaged`. Only `LaneReads` answers differently: it no longer tells a client of damage that is not there. The other callers read again later either way |
| 13 classes of `broker.group` formed one cycle, through the fields of `LaneDelivery` | Each part gets a `GroupLane`, which knows no part, and an interface to its owner: `SliceOwner`, `Slices` or `BacklogReader.Owner`. `DependenciesTest` keeps it so. A worker's report now costs one more look-up, of its sender's delivery |
| Seven files had 492 to 499 lines | `PeerLine` left `Peers`, `Handover` left `SliceSender`, `LeaderReports` left `ClusterMetadata`, `ControllerSearch` left `MetadataCache`, `ResendOrder` left `BufferedProducer`, `SnapshotFetches` left `Replica`, and `RaftOwner` left `Raft` |

`intake`, `seal` and `controller` gained nine always-on checks, of their own accounts and of the order of their own steps. A broken one stops the node, so
two likely ones were left out because we had not shown them to hold: that a lane is in one attempt at a time, and that the metadata's version never falls, since a recovery replaces it whole.

### A warm-up without the simulator: tried, and not kept

`SaleRehearsal` runs on `sim-world`, so that jar ships in every release. [The patch](trials/warm-up-in-memory.patch) runs it on a loop, a network and a disk of its own, of about 245 lines.
It was to land only if it warmed the same code. We played each once under JaCoCo, counting `protocol`, `log`, `broker`, `client` and MicroRaft:

| | methods run | of those, not run by the other | lines run | of those, not run by the other |
| --- | ---: | ---: | ---: | ---: |
| on `sim-world` | 4,616 | 57 | 15,601 | 190 |
| in memory | 4,596 | 37 | 15,518 | 107 |

It does not. Among the 57 are all of `SnapshotFetcher`, and a client's choice of another leader; among the 37 are the tunnels. The script asks for none of these, so each is warmed by an accident of timing.
We did not time a cold start with it. To try again, first make the script ask for a refill and a tunnel.

### One rig for the scripts

Ten rigs in Python and three in the shell each entered namespaces, started processes and gave a verdict. That is now in `testing/repro/rigging`, which `mypy --strict` checks.
The tree did not shrink: types, and imports that scripts had taken from their rigs, cost as many lines as the copies did. No script was deleted.

We had guessed that one class of cluster would do. But the rigs differ in what a bug may depend on: heaps, the compiler's level, a disk's reserve, zones, ports, and whether nodes share a file of rules.
So each folder keeps its settings, and `operator`, `storage`, `stress` and `reports` keep their own words for a cluster. `groups` and `reports` also keep their kits in Java, and `reports/lib.sh` its own namespaces.

Two checks compared the old rigs with the new:

- **A launcher that only writes down how it was called.** 167 of 173 scripts made the same set of calls, with the same flags, groups, heaps and input, for as far as they got in 3 to 9 s. One sends random bytes, and five never reached the launcher.
- **Real nodes, on two cores.** At least one script of each folder had the same status before and after, but for `standbys`, which uses the rig of `suspects`, and `core`, which needs nine nodes. The one of `connectors` [could not set up](bugs/one-nodes-rules-fail-kafka-sends.md#test) on either rig, and its control passes on the new one.

### `audit` is not yet folded into `check`

Deleting it now would lose at least these:

- **Separate machines.** `check` starts its nodes in its own namespaces, reads their logs, and takes every time from one monotonic clock.
- **`REPLAY_ORDER`:** a repeat may go back to any message, but passes over none from there. `check` orders only first successes.
- **`LINEAGE`:** each seal's children tile its parents, at the next epoch, and no lane is sealed twice. `check` tiles only the open lanes.
- **Outages by log.** `audit` excuses a wait only if that message's log, or a parent's, had lost its majority. `check` excuses every log for the time that a timetable marks.

## Left, and why

- **`PeerMessage`** has nearly 500 lines. It is one list of frames.
- **`Replica` and `ProducerCore` are still over 400 lines.** The rest of each is one state machine, whose flags
  every step reads. Parting them would scatter transitions away from the state that they change.
- **The client's `instanceof` ladders.** It is Java 17, which has no pattern switch.
- **`Intake.admit`'s ladder.** It is a list of reasons to refuse, in order, and it runs for every message.
- **Pacing in `NettyLoop`.** `Pace` now keeps track of turns for both its users. The hooks stay apart: a loop must send what it
  has before it naps, and an I/O thread must hand over what it read.
- **`Run`** went into the glossary. Nothing else in the broker is called that now.
- **Names shared with `bench`, `audit` and `sim`** (`History`, `Checker`, `Nemesis`). Each is a program of its own, and the audit
  shares no code on purpose.
- **Repeated lines.** What a search still finds is MicroRaft's builders, which have no common type, lists of fields, and the set-up of tests.

## The slow classes outside CI

All 98, which leaves out Pulsar's, ran once on 46dc4f5d with the handshakes off the loop. Each had four cores of a machine whose load was 50 to 85. They took 50 minutes, six at a time, and 95 passed.

| class | result | cause |
| --- | --- | --- |
| `RepairsFillTheDiskIT` | failed | [The test took the reserve for a leak](test-changes.md#the-reserve-is-no-longer-counted-as-a-leak). Its replacement passes |
| `PromisesIT` | failed | In `mtu`, 7 writes of 61,980 waited 5.0 to 5.2 s, while the machine stalled |
| `LostNewsIT` | one case gave up | Its set-up had put no message in an intact log |

`DearRequestsIT`, `IdleGroupIT` and `CheckpointGrowthIT` passed, so their earlier failures still have no cause.

CI's own slow classes ran on 29a4b87d at a load of about 190, and all passed but `GrpcCrowdIT`. Its thousand workers handled 14,144 of 75,025 messages in the 90 s allowed, and 26,940 in a second run with under two cores.
With priority on four cores, that case took 34 s, and 36 s on 46dc4f5d. So it needs its cores. Why it falls so far behind without them was not traced.
