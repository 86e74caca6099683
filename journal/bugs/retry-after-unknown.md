# retry-after-unknown

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

The retry that the Javadoc calls safe stores a payment twice, under two IDs.

Trigger: a node is frozen for longer than a send's deadline, so the outcome is unknown, and the application retries as `Producer` says is safe. Effect: the payment is stored twice, under two IDs, so a ledger that drops duplicates by ID books both.

## Cause

`BufferedProducer.send` recognised the retry by its contents, but gave it a new ID, and `Outbox.add` a new number. The outbox that could have learned whether the first was stored had been thrown away.

## Fix

A retry is now `Producer.resend(failure)`, and keeps its message's ID. A send that is in doubt at its deadline is reported as unknown, but stays in its outbox under its number until its lane
says that it is saved, or is sealed without it. A resend takes that answer, or waits for it. A resend that fails or is refused meanwhile says "unknown" again, never "not written". If the lane has forgotten by then, the resend fails as unknown and is not retriable.
[failed-sends.md](../failed-sends.md) has the alternatives, and `producer.pml` models it.

## Cost

API: `resend` and `SendException.isRetriable` are new. A retry with `send`, which the Javadoc used to advise, is now refused with an error that names `resend`.
Availability: a send in doubt goes on being tried and holds its room in the buffer, until it is settled or given up; later sends to its lane wait behind it, for a round trip once the lane answers.
One whose lane was running but out of reach for over 2 minutes cannot be resent. No change to the protocol or to any format.

## Test

`RetryAfterUnknownIT`, `ResendTest`, `ThreadedProducerSeedsTest` (which now counts copies by contents), and the seeds, in which some producers resend.
