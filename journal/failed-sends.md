# A failed send pauses its sub-key

**Decision.** After a send fails, its producer admits nothing for that sub-key but the failed messages, in their original order.
The sub-key resumes when each has been passed to `resend`, or when the application calls `resume` and accepts the gap.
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

## A retry names its failure

At first a retry was recognised by a fingerprint of its contents, so that the plain `send` was all that it needed. That cannot tell a retry from a new, equal message.
With `on, off` failed, a new `on` passed for the first one's retry; once `off` was resent, `removed` followed, and one `on` was missing.

| Option | Why not |
| --- | --- |
| Await every refused message, equal or not | An early retry is then awaited twice, and its sub-key never resumes. The gap above remains |
| Go by contents only if one message has failed | The same gap, with `on, on, removed` |
| Contents by default, and names as an option | The default would be the unsafe one |
| **`resend(SendException)`** | Chosen. `PausedSubKeys` lost half of its lines, and all of its guessing |

A `send` of the same message inside its failure's callback is a retry too, since there it can mean nothing else. A resend gets a new ID, so that "not written" stays true of the old one.

**Price.** An application that ignores failures finds those sub-keys refused until it calls `resume`; the error says so. A loop that retries with `send` outside the callback is refused in the same way. The record of failures is bounded by as many messages as the buffer could hold.

**Test.** `ThreadedProducerSeedsTest` runs the real `BufferedProducer` and three application threads against simulated brokers, under cuts, kills, pauses and
splits, with blocking, cancellation, three ways of reacting to failures, and `close`. It also checks that the seeds fail once the pause is removed.
