# The independent audit

Written by someone who wrote none of Braid, from the design's promises, `docs/` and the public client's Javadoc. The broker's
code and tests, and the bench's checker, were not read. (The client's public package was read whole, bodies included.)
There was no README or `docs/guarantees.md` yet: what they add is not in this list.

`audit/run` repeats it on one machine. On several, start the nodes with `--merge-quiet-millis 3000`, run
`./braid audit HISTORY --seeds ... --faults FILE --timed` on another, and add a line to that file for each fault that you cause.

## What is promised

| where | promise | rule |
| --- | --- | --- |
| 1 | An acknowledged message is synced on two replicas, and is never lost while a majority survives; a wiped or old disk is not believed | `ACKNOWLEDGED_IS_STORED`, under power loss, wipes and rollbacks |
| 1 | Replicas are on distinct machines, and there are never four voters | `REPLICAS_APART` (by the directory) |
| `Handler` | Nothing is skipped; delivery is at least once | `STORED_IS_DELIVERED` |
| protocol | What is delivered is what was sent, and stays at its lane and offset | `INTACT`, `DELIVERED_IS_STORED` |
| 2, `UNKNOWN` | A sub-key is delivered in one producer's send order, failed sends included | `SEND_ORDER` |
| 2 | It is delivered in acknowledgement order, across producers; so too in a group that is not strict | `ACKNOWLEDGEMENT_ORDER` |
| 2, `Producer` | No gaps: if a send fails, so do those queued behind it | `NO_GAPS` |
| design | A range changes hands only once it is returned, or its lease has run out | `ONE_WORKER_AT_A_TIME` |
| 3 | All ancestors' messages come before a child's, across a group's workers | `PARENTS_FIRST` |
| 4 | A retry never stores a second copy | `STORED_ONCE` |
| 4, `Producer` | Every delivery has the ID given at the send: the producer's, and its count from 0 | `SAME_ID` |
| 5 | Every send is answered; every error says "not written" or "unknown" | `ANSWERED` |
| 5, `NOT_WRITTEN` | "Not written" is never stored | `NOT_WRITTEN_IS_TRUE` |
| 5 | A write waits at most 5 s in a split, a merge or a failover | `BRIEF` |
| 6 | Other keys keep p99 under 50 ms, to acknowledgement and to delivery; a follower, a relay, the controller, a clock or a rolling restart excuses nobody | `QUIET` |
| 7 | Each position has exactly one open lane, and a message is stored in a lane that owns it | `OWNED` |
| glossary | Children tile their parents, one epoch later; no ID is reused, and no lane is sealed twice | `LINEAGE` |
| operations | A cluster comes back by itself from power loss, and replaces a node that is gone | `RECOVERS`, and `cluster health` at the end |
| design | Lanes split and merge with no operator | `EXERCISED` |

**Promised, and not checked here:** zones; damaged files and the scrub; a failed fsync stops the node; retention spares unread messages;
`seekGroup`, `drainNode`, `vouch`, and adding a node; a retry older than the producer window; a handler that throws or hangs; a
redelivery's order; a stopped group never slows producers; the speed of draining a backlog; no map is fetched for a seal; bounds on
connections, lanes and memory; TLS and access rules; any rate above 3,500 messages a second.

## How it is judged

Eight producers (two give up after 700 ms, and one relays) send 1,000 messages a second for 500 quiet merchants, and 2,500 more for a hot
one in 6 s of every 17. Three groups of ten 1 ms workers read them: one strict, one not, and one whose workers crash every 7 s.
At the end every lane is read whole. All clients share one clock.

Promise 6 is held to **each second's** p99, after 5 s of warm-up. A key is excused only if the failed node led its lane or a recent
parent, and until 5 s after that node was last seen leading during the fault. While two or more nodes are failing, and for 10 s after,
times are reported and not judged. On one busy machine they are never judged.

## Results

