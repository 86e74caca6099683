# A review of named producers, worker sampling and relays

**Result.** Three bugs, each now fixed and held by a test with a control: a wrong "not written", one tenant stopping another's producers, and a lane that could not split.
No way was found to lose, repeat or reorder a named producer's message, or to leave a slice unattended.
One cost is explained and not fixed: the work of copying marks grows with the names, and is done in one turn of the loop.

The reviewer wrote none of this code, and had about 25 minutes. Most of what "held" below was read, and not run.

## Findings

| | trigger | effect | cause | fix |
| --- | --- | --- | --- | --- |
| 1 | A send ends as "unknown". Its `resend` is refused (out of turn, buffer full, producer closed) or fails unsent | "Not written" of a message that may be stored. The retry loop in `Producer`'s own Javadoc ends that way if the producer is closed | The outcome spoke only of the latest attempt, which has a new ID | A paused sub-key remembers the doubt with each failure. `FailedSendsOrderTest` |
| 2 | A tenant fills topics with names in several logs, and moves their lanes to one log. Splits copy names in the same way | After 12 moves, another topic in that log admitted no new producer in the 5 s that the test waits. By the code, that lasts until the names expire, in 7 days. Nothing bounded the heap but 32 MiB for each topic | The memory budget was checked only for appends. It also left out the marks of topics with no lane left in the log | `DeduplicationBudget` counts all marks. A `Reserve` says what it brings, and open reservations count. `ImportedMarksTest` |
| 3 | A log is above a topic's ceiling on marks, and another log is not | The topic's lanes there do not split at all, though the docs said that they would within the log | Any reservation that was granted called the split off | The children stay in the log. `NamedProducerTest.aLogAboveTheCeilingStillSplitsItsLanes` |

The first is likely in any long outage. The second needs a hostile or careless tenant: on default settings, about six topics of 100,000 names. The third needs over 200,000 names, or fewer with many marks each.

**What the second fix leaves.** A merge's marks are not known when its log reserves. The log that decides checks their union against its own budget, and the log that receives it checks only the decider's part.
So each merge under way can overshoot by one topic's marks; after that the log refuses more. A new leader does not count its predecessor's open reservations. No test covers the budget in a merge.

## The seal that held another topic for 99 to 263 ms

The suspect was quadratic probing, since an export is inserted into a smaller hash table in slot order. It is not that: the cost is linear. CPU time of one thread, on a busy machine, five runs of each:

| names | export, ms | import into an empty table | import into a full one |
| --- | --- | --- | --- |
| 20,000 | 11 to 25 | 7 to 16 | 9 to 14 |
| 50,000 | 43 to 53 | 10 to 22 | 8 to 28 |
| 100,000 | 97 to 105 | 33 to 47 | 49 to 55 |

A merge across six logs does nine of these on the deciding node's loop, nearly back to back: it stages five votes, exports their union, applies that, and exports again if the child is elsewhere.
At 10 to 25 ms each that is 90 to 225 ms, and an import allocates 5 MB. That fits the sizes seen, and their absence on three nodes in one run, but it was **not confirmed on a running cluster**.

It follows that the cost grows with a merge's logs, and that a tenant at the limit on names can hold a loop for 100 ms with each move. That breaks promise 9.
The remedy is to export, stage and import a bounded number of names in each turn, which is safe since marks only grow. It needs a table that can be iterated while it changes, and was too large for this review.

## What held

- **The floor, with regrouping.** Every change of the map drains the outboxes that it joins, so `after` and the range agree when an append leaves. Stale refusals are told apart by sequence numbers.
- **`MergeMarks` before `Open`.** Commands have their own FIFO queue. Deficit round robin reorders only appends, and a seal that overtakes them refuses them.
- **Expiry, and false conflicts.** An export carries the time that is left, and the lowest number merges by minimum. A duplicate is answered before a later command of its entry can forget it.
- **A bad release.** On 24 nodes, 118 of 120 workers threw on every message. The other two widened their samples to every node, and all 12,169 messages were handled. This was run once, and is not in the build: it takes 30 s.
- **Linger.** Every held outbox is in a batch with a timer, and the real loop never runs a timer before its time.
- **Relays.** A permit covers one topic and one producer, and is void once the rules change. An append is refused only if it was not queued. A bad range is a malformed frame on the I/O thread too. `Reauthenticate` holds one string of 3 KiB at most.

## Seen in the code, and not tested

- A worker stops if most of *its own* nodes deny it. With a sample of 8, and a third of the nodes yet to get its rule, that is about 1 worker in 11.
- A name keeps a mark for each lane that its last batch reached, at 48 bytes each. Outboxes that send large batches over many lanes fit far fewer than 100,000 names.

**Not reached:** `Scheduler`, `HeldSlice` and `PageAdmission` in the worker; dead letters and backlog reads; `NodeRouter`; tunnels; named producers through the gRPC and Kafka ports.
