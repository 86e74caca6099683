# A failed send pauses its sub-key

**Decision.** After a send fails, its producer admits nothing for that sub-key but the failed messages, in their original order.
The sub-key resumes when all have been sent again, or when the application calls `resume` and accepts the gap.
So every way of retrying is safe, and so is not retrying.

**Problem.** The guarantees said "send the failed message first". Doing so in the failure callback stored `refunded, captured, authorised`:
each failure also failed the sends on their way to the loop, which by then were the retries of the earlier ones. And a `send` that was
blocked on a full buffer got the failed send's room, and was stored after a gap (`FailedSendsOrderTest`).

| Option | Retry in the callback | Retry from another thread | No retry, or a send that races the report |
| --- | --- | --- | --- |
| Decide all of a lane's failures first, then report them in order | safe | reorders | gap |
| Stop the producer, as Kafka's transactional one does | impossible | safe | safe, but one lane's outage stops every key |
| Pause the sub-key until `resume`, as Google Pub/Sub does | needs `resume`, which also admits newer sends | reorders | safe |
| **Pause it, and recognise the retries** | safe | safe | safe |

The first option fixes both reported cases and was the first plan. It leaves the application a race that it cannot win: another thread may send
between the failure and the retry. Only the first and last were worked out in detail; the table is reasoning, not measurement.

A retry is recognised by a [fingerprint](review-writes.md) of key, sub-key, headers and value, so the plain `send` is all that it needs. It gets a new ID. Reusing the old one
would let handlers drop the second copy after an "unknown", but two distinct messages with equal contents would then share an ID, and one would be lost.

**Price.** An application that ignores failures finds those sub-keys refused until it calls `resume`; the error says so. A retry with a changed header is not
recognised. The record of failures is bounded by as many messages as the buffer could hold.

**Test.** `ThreadedProducerSeedsTest` runs the real `BufferedProducer` and three application threads against simulated brokers, under cuts, kills, pauses and
splits, with blocking, cancellation, three ways of reacting to failures, and `close`. It also checks that the seeds fail once the pause is removed.
