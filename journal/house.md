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

## Left, and why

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
