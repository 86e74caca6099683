# renamed-replay-stored-again

- Status: open
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A service's principal changes, and the operator adds no `alias`. Its outbox's rows can then be stored twice, under different IDs, and every answer is `STORED`. A ledger that drops repeated IDs would still pay twice.

- **Promise:** J20, that a replay stores nothing twice, even with several copies running.
- **Trigger:** the outbox is drained, and a rolling deployment then runs a copy under each principal.
- **Effect:** both stored each of the next 20 rows. The topic had 50 messages and 50 IDs, of 30 rows.
- **Control:** with an alias it had 30.

[The guide](../../docs/named-producers.md#a-change-of-principal) lists the other cases, which are known by reading.

## Cause

`Namesakes` checks a name only while it is new to a log, and only against the principals that the log can guess. It lets go of one that is behind, or whose copy it does not find in 3 s.

## A fix

None was built. Checking every row would stop two services that share a name at their first equal rows. [The options](../second-copies.md) are on their page.

## Test

[Its script](../../testing/repro/copies/renamed-replay-stored-again).
