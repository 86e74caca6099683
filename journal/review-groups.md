# A review of groups and workers

**Decision.** Every wait of a slice now has an end. A drain has a deadline, a batch that times out is taken apart by the next worker, and an isolated slice rejoins its neighbours.
A leader checks a worker's report against the slice before it commits anything for it.

The reviewer wrote none of the code, and followed one question: *this slice waits for something; what if that never comes?* The seeds had missed all of these,
since their calls always end and their poison messages come one at a time. Each test failed, for the reason given, before its fix.

Classes: 1 is a wrong answer, 2 is something that stops for good, 3 is a breach of rights, 4 is a long wait.

## Findings

| | class | trigger, and how likely | effect | cause | fix |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 | A worker reports the failure of a sub-key from another lane, in a group with a dead-letter policy. Any hostile or buggy client. | The leader stops. The cause is committed, so its successors would too. | The sub-key was parked unchecked, and no slice covered it. | A report must fit its slice. `FalseFailureTest` |
| 2 | 2 | All of a worker's calls hang, while a slice of it has messages that are read but in no call. Likely when a database stops answering. | 1,378 messages undelivered after 90 s, beside two healthy workers. | A recalled slice drains first, and that needs a free call. Its leader waits for a worker that it hears from. | A drain ends at `handlerTimeout`, or at once if no call is free. `HungCallsTest`, `InboxTest` |
| 3 | 2 | A message hangs a batch. | Nothing is reported, so nothing can be skipped. It takes every worker in turn. | Only a call of one message was reported. | `Return.timedOutBelow` becomes `Assign.aloneBelow`. `HungCallsTest` |
| 4 | 2 | A full batch outlasts the timeout: 500 messages at 100 ms. Any backlog then does it. | 0 of 2,000 committed in 15 minutes, while the same batch ran again and again. | A late success is ignored, and the next batch is as large. | As 3. |
| 5 | 2 | 64 sub-keys fail while an earlier, sound one is in a slow call. One merchant with a bug. | The slice stops, and `group describe` shows nothing. | At the limit the oldest message was not tried, and only the oldest is reported. | The limit stops only reading, and never the oldest. `ManyPoisonsTest` |
| 6 | 2 | 64 or more poison sub-keys in a row, where workers have no other lane. | Despite a policy, 6,027 sound messages waited for 300 s, and none was delivered. | The slice never read as far as a sound message, so it looked like an outage. | The limit is 128, above the 100 that a lane may park. `ManyPoisonsTest` |
| 7 | 2 | A lane that is over half of one worker's load has had 64 isolated slices. Only a matter of time. | 9 of 80 released sub-keys were never replayed. | Slices rejoined only all at once, into one. | An isolated slice rejoins its neighbours. `ManyPoisonsTest` |
| 8 | 1 | A call waits in the application's executor for `handlerTimeout`, and starts within the next 2 s. Rare. | It runs after its slice has been returned: beside, or after, later messages of its sub-key. | The lease outlived the return. | A call that has timed out does not start. `InboxTest` |
| 9 | 1 | A group is deleted (or overtaken) during a long call, and created again (or sought) some seconds later. | The new group had the sub-key 7 s into a 20 s call. The checker excused it, since the old worker had stopped. | Nodes ignored the statuses of a group that was gone, and its workers hung up in mid-call. | Workers report until their calls end, and are heard. `HungCallsTest` |
| 10 | 2 | Poison messages add up to `bufferBytes`: three of 900 KB in 2 MB, or 36 by default. | 0 of 100 messages of other keys in 120 s, on the only worker. | A slice may overrun its share by a message, and a failing one is never freed. | Slices that are retrying get half of the buffer. `FullBufferTest` |
| 11 | 2 | The application's executor rejects every call, as when other tasks have hung in it. | The worker kept its slice, beside a healthy one, until the test gave up after 90 s. | A rejected call was cancelled, so it never timed out. | It waits, and times out. `HandlerIT` |
| 12 | 4 | A message fails beside a slow call in the same slice. | Other sub-keys waited 19.9 s for a 20 s call. | The failure had the slice recalled, and a drain with a failure made no calls. | It goes on with new messages while a slow call pins it, until two fail in a row. `HungCallsTest` |

For 3, bisecting across workers was rejected: each step costs a timeout, and a call on some worker for good. For 4, the group now moves, but at half speed; `maxBatch` should be lowered.

## The plan, sentence by sentence

These are the sentences that the code does not keep, or keeps with a condition.

| it says | as built |
| --- | --- |
| "A slow call delays only its own sub-key." | Given a free call. Its batch-mates wait too, and so do a sealed lane's children. When it times out, its slice is repeated from its committed progress. |
| "Find the message at fault without holding up the rest." | Up to 128 failing sub-keys in a slice. A hang is found after two timeouts, and costs two calls for good. |
| "`bufferBytes` must really bound memory." | It bounds encoded bytes, plus one page. The objects for decoded messages are not counted. |
| "An outage of the database dead-letters nothing." | If it is total. One that spares some calls, or a handler that ignores some messages without its database, looks like poison. |
| "Show the stuck key, sub-key, offset and exception." | For each slice's oldest message only. A new leader shows nothing until the next failure or timeout. |
| "A dead-letter topic after N attempts." | N is a minimum: attempts count only between successes. With no other traffic, or for a hang, it never happens. |
| "Parked sub-keys are capped." | For each lane, so a split raises the cap. |
| "`slow-ledger` passes with its `expect`." | Not on real processes ([slices.md](slices.md)). |

## What held

By reading, and with no new test:

- `Return.overtaken` moves only pieces without the failing position, and only over what was handled.
- A `ReplaySender` is never cut, joined, or sent live pages. A merge waits for it through the gate.
- Dead letters keep their numbers under retries, a change of leader, and a split of their topic. A clash of digests costs a retry.
- A release that races the end of a sealed lane is refused. `Frontier` wakes a feed whenever its cursor changes.

## Open, and not reproduced

- A child's deposed leader would take a retired parent to have parked nothing. It would have to hear that within the 2 s of its last lease, and the worker miss its `Revoke`.
- A run of more than 128 poison sub-keys still looks like an outage, to workers with no other traffic. It is reported, and an operator must act.
- Poison messages are freed from the buffer by the isolation of their slice. Past 32 in a lane, the only worker of a group keeps them, and 10 could recur.
- Tunnels were read only on the client's side, and not attacked.
