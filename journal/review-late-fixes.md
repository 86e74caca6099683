# A review of the last fixes
The fixes that followed the other reviews were attacked for lost or reordered messages, and for stalls that never end.
It found no loss or reordering. It reproduced two stalls, both in the rule that shares a worker's buffer (`Inbox.hasRoom`), and **both are open**: the code was frozen.
Only that rule was tested. Everything else was read, by someone who wrote none of it, which is weaker evidence.

The tests are `LateFixesTest`, in `sim`: see [large-poisons](bugs/large-poisons.md).
Every poison message has 900 KB, and the group has no dead-letter policy.

## 1. Poison messages that arrive together stop a group's only worker
- **Trigger.** One worker, and a burst of poison messages in different lanes that is larger than its buffer, with no success between them.
- **Effect.** Reproduced: 0 of 100 later messages of other keys were handled in 120 s. That took 60 poison messages on 64 lanes with the default buffer of 32 MiB (20 do no harm), or 6 on 8 lanes with 2 MiB.
  The guarantees say that only their own sub-keys wait. The group's report does show the stuck messages.
- **Cause.** The limit of half the buffer counts only slices that failed under an *earlier* grant (`HeldSlice.isRetrying`). Three new failures in a row make the worker `FAILING`, so `Failures.decide` isolates nothing,
  and there is no other worker to move to. The slices keep their first grants and fill the buffer. Every other page is dropped, so no call can succeed and end `FAILING`.
  `FullBufferTest` passes because its poison messages come 2 s apart in one lane, and each is isolated.
- **Likelihood.** Low: it needs large messages, and a single worker.
- **A fix to try.** Count a slice as retrying once its first message has failed under this grant too, and have it give up its pages when it is over the limit.

## 2. A slice that waits for that half of the buffer may wait for ever
- **Trigger.** Poison messages hold half of a worker's buffer, and another slice is granted after a failure.
- **Effect.** Reproduced with a buffer of 2 MiB; not with the default, where it should take 16 MiB of such slices on each worker.
  - One worker, one poison message. A message of 300 KB failed for only 5 s, and was isolated. It stayed at 3 attempts for 120 s, while the poison message reached 33.
  - Two workers, 12 poison messages. A slice that covered a whole lane stayed at 3 attempts and was never cut, so 11 of 100 messages of other keys were not handled in 120 s.
- **Cause.** Nothing rotates that half. A slice whose first page is dropped makes no call and reports no failure, so its leader neither isolates it nor moves it.
  The guarantees say that such slices "wait for each other", but not that the wait has no end, or that it can hold up a whole lane.
- **Likelihood.** Low, as above.
- **A fix to try.** A slice that is backing off drops its pages when another waits for room. That would also serve the first finding.

## Suspected, and not reproduced
- `makeRoomFor` starts a repair and a compaction of the same segments, and the two may produce files with the same names. If one fails, its `Archive.discard` can delete files that the other has renamed but not yet installed.
  The scrubber would fetch them again, so this costs one copy for a while.
- `Compactor.anticipate` does nothing while a segment waits to be examined, and an unreadable segment is queued again and again. On a disk too tight to repair that segment, the refill might never get its room.
- `Balancer` tries only the first run of slices that is worth joining. If that run never drains within 20 ms, later ones never join, and all the lane's slices pause for 20 ms twice a second.

## What held, by reading
| fix | attack | why it fails |
| --- | --- | --- |
| `provesNeverAdded` | Delete a voter whose log lags | A leader reports only after applying an entry of its own term, so `membersIndex` covers every change committed in earlier terms. |
| | `views()` keeps two memberships, and hides the addition | A third is appended only once the second is committed, and the second names the replica. |
| | A later leader adds the replica again | It is promoted only with that leader's entries, and then its last term is too high. If it was deleted as a learner, its node testifies to that. |
| `intact` | A learner that never becomes intact | Its floor is a voter's last entry, which either commits or is passed by a later term. |
| `asksForPromise` | Two disks are promised as one node | Each needs the testimony of the other replicas, who give it only once the higher promise is durable. |
| `mayTestify` | A witness is refused for ever | While the controller is silent, any peer answers a heartbeat with its directory, and so with its fence version. |
| `anticipate` | Drop a run that is still needed | A checkpoint holds only committed trims, and a replica serves as leader only after applying them. |
| `RewriteBudget` | A charge leaks | A compaction fails to call back only if its archive has stopped, and those charges are pruned. |
| partial rejoin | Skip a message, or overlap two calls | Slices join only if each is active and has handled up to the lane's end as it was, and none is sent more meanwhile. |
| `pausedUnanswered` | Two nodes hang up on each other for ever | The frame that causes a hang-up leaves on the new connection, and a line younger than 2 s is not renewed. |

## Not done
No script or seed was run against the log, the fence, compaction, the rejoin or `Peers`. `provesNeverAdded` was not checked against `membership.pml`.
Neither stall was tried with a dead-letter policy, batches, concurrent calls or the threaded client, nor was recovery after a skip.
