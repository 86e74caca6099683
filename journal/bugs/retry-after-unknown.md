# retry-after-unknown

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

The retry that the Javadoc calls safe stores a payment twice, under two IDs.

Trigger: a node is frozen for longer than a send's deadline, so the outcome is unknown, and the application retries as `Producer` says is safe. Effect: the payment is stored twice, under two IDs, so a ledger that drops duplicates by ID books both.

## Cause

`BufferedProducer.send` recognises the retry, but gives it a new ID, and `Outbox.add` a new number. See failed-sends.md.

## Fix

None yet.

## Cost

None yet.

## Test

`RetryAfterUnknownIT`.
