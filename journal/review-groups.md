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

For 3, bisecting across workers was rejected: each step costs a timeout, and a call on some worker for good. For 4, the group now moves, but at half speed; `maxBatch` should be lowered.
