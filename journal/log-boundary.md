# A boundary between a log and its node

## The problem

A node is one thread, and carries about 30,000 thin messages a second. A prototype with a loop for each replica carried twice that, but only by a shortcut: whenever the node did anything else, it locked every log.
It had to. Leaders read the node's metadata as it changed, all logs wrote to one record of each worker, one reader of a frame went from log to log, and the node polled its replicas' fields.
The fence, too, relied on a call having returned.

Recovery was tangled in the same classes. "May I serve?" was asked in nine places, and `MetadataCache` cached, saved, sent heartbeats and judged forks.

This is no speed work. It was to leave threads a small step, and to change nothing that a node does.

## What was chosen

**Recovery** has a package, and `NodeState` answers for it. `MetadataCache` became four classes.

**The unit is a loop, which has one log or several.** `LogLoops` is the node's side, and `LogLoop` the other. Between them are two `Executor`s. On the node's own loop those are calls, and the logs read the node's own metadata.
A loop that is apart has copies, which are fed the same changes through the same queue as its frames.

| obstacle | remedy |
| --- | --- |
| Leaders read mutable metadata | A copy for each loop. The metadata itself passes each change on (`Copies`), so no caller can forget to |
| They use `Peers`, the clock and the cache | An `Outbox`; a `ClockCopy`; and `NodeFacts`, which is copied in the same way |
| All logs write to one `Member` | A `WorkerRegistry` for each loop, which hears every status. The node's own answers it. Ticks take the statuses' queue, so a late queue counts as lateness, and not as a worker's silence |
| A frame's cursor crosses logs | The node lists the frame's logs, and each loop reads the same bytes for its own. With one loop there is no second pass |
| Limits on seals, held appends and locates | Each loop has a share |
| Unsynced bytes, and room for rewrites | One atomic account each. A share would not do: one rewrite may need seven eighths of the free space |
| The format, which either side may raise | A raise goes ahead of the next message, each way |
| Counters | Each loop has its own, and a report adds them up |
| The node polls replicas | It reads their last `LogSummary`. Heartbeats and reports ask, and wait |
| Calls on lanes, locates and held appends need the present leader | They moved to the log's side |

## The fence

[fence.pml](../testing/models/fence.pml) came first. It holds in all of its 1,026,868 states, and rejects five variants.

What goes to a log needs only order: a log that hears late is a node that heard late. What comes from a log is the danger, since the node puts its incarnation on a frame as it sends it.

| option | result |
| --- | --- |
| Tell the log, and carry on | Unsafe. An old vote leaves under the new incarnation |
| Wait until every loop has heard, and then take the new incarnation | **Unsafe,** though it was the plan. A loop that has heard inquires at once, under the old incarnation, while the node waits for another. It then joins on a testimony that misses what the twin did afterwards |
| Take it at once, and drop each loop's frames until that loop has heard | Holds. Chosen. It must count fences: with a flag, the answer to one ends another |
| Let frames pass orders in the queue, or inquiries pass frames | Unsafe, both. So neither may be given priority later |

Closing a replica, and giving way to another history, are fences too. A heartbeat whose news straddles one is dropped, and made again. A node that gives way saves only once its loops have said which replicas they set aside.

The model leaves out epochs, which would stop some of these harms by themselves.

## Evidence

| check | result |
| --- | --- |
| Seeds, against the commit before | All 200 keep their traces |
| The simulator's scripted tests, but for the slow ones and the hunts | All 1,991 pass |
| Seeds with two late loops | All 300 pass. In 12, a fence dropped a frame |
| Scripts of old, empty and cloned disks, with two late loops | 268 of 269 passed. The other found [an older loss](bugs/end-moves-before-it-is-confirmed.md), which is fixed |
| What three simulated nodes allocate for each further message, between 1,000 and 10,000 a second | 1,723 bytes before, and 1,719 after |

Nothing was timed.

**A wrong guess.** The first summary held the replica's whole report, which seemed cheap. It made three idle nodes allocate 5.9 MB a second, against 4.3 before the boundary. With the report asked for apart, that was 4.6, on a later commit.

## Options that were not built

- **A copy of the metadata even on one thread.** There would be one path, and not two. But every node would keep and apply everything twice, for nothing.
- **An immutable image at each change.** That costs time in proportion to the lanes, at every seal.
- **An interface of the metadata's readers.** It would list 40 methods again. A rule in `DependenciesTest` forbids the few that write.
- **Heartbeats from the last summary.** A slow loop would then not delay them. But the controller compares a log's news with the version beside it, so the two must be of one moment.

## What threads still needed

[Threads for logs](log-threads.md) has since met these, but for `CatalogGate`, and for moving a log to another loop.

- A `LogHost` for each: a loop, a `Disk` that calls back on it, and two queues. The queues need a limit, which must hold clients back and lose no order.
- A `Client` that another thread may use. `LateLoop`, in the simulator, shows what it must do. Its `isWritable` should count the replies that are still queued.
- A loop that stalls stops its node's heartbeats, as the one loop does today. Loops of lower priority may need another rule.
- `CatalogGate` holds frames that have passed the fence, and nothing calls its `onDiskReplaced`. So one may follow a new disk's inquiry, and only epochs stop it. That was so before.
- The heap's budget counts no copies of the metadata.
- Logs are dealt to loops in turn, and never move. The number of loops is fixed at the start.

The simulator's loops share a thread, so it shows no data race. Only the rules in `DependenciesTest` guard against those.
