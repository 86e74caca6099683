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

## A retry has an identity

At first a retry was a plain `send`, recognised by its contents, and it got a new ID. That [stored a payment twice](bugs/retry-after-unknown.md) after an "unknown", and
[took an equal message for a retry](bugs/equal-messages.md). Now `resend` takes the failure itself, and the message keeps its ID. It must also learn whether the first attempt was stored:

| Option | Why not |
| --- | --- |
| Keep the ID, take a new number, and let handlers drop the copy | It is a second copy all the same |
| Resend under the old number, when the application asks | By then another sub-key's send may have moved the lane past that number, which hides the answer |
| A request that voids the old numbers and says how many were saved | A new entry in the log, and the lane must remember its answer in case that is lost |
| **Keep a send that is in doubt in its outbox, until its lane settles it** | Chosen. No change to the protocol or to a broker, and the answer is learned as early as it can be |

**Price.** An application that ignores failures finds those sub-keys refused until it calls `resume`; the error says so. A send that ended as "unknown" goes on being tried,
and holds its room in the buffer, until it is settled or given up. If its lane is out of reach for over 2 minutes while it runs, it cannot be resent.

**Test.** `ThreadedProducerSeedsTest` runs the real `BufferedProducer` and three application threads against simulated brokers, under cuts, kills, pauses and
splits, with blocking, cancellation, three ways of reacting to failures, and `close`. It also checks that the seeds fail once the pause is removed.
