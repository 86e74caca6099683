# renamed-replay-stored-again

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A service's principal changes, and the operator adds no `alias`. Its outbox's rows can then be stored twice, under different IDs, and every answer is `STORED`. A ledger that drops repeated IDs would still pay twice.

- **Promise:** J20, that a replay stores nothing twice, even with several copies running.
- **Trigger:** the outbox is drained, and a rolling deployment then runs a copy under each principal.
- **Effect:** both stored each of the next 20 rows. The topic had 50 messages and 50 IDs, of 30 rows.
- **Control:** with an alias it had 30.

By reading, so did copies that sent a row at the same moment, and a replay at a site whose rules did not name the old principal.

## Cause

`Namesakes` checked a name only while it was new to a log, and let go of a namesake that was behind. Neither a mirror nor an archive carried the principals, without which a log cannot find a namesake.

## Fix

Once two principals have had a name in common, the log commits that. From then on each row that the other has passed, or has queued, is compared, until the two differ in one. Copiers and a switch carry the principals. [The options](../second-copies.md) are on their page.

A row that cannot be compared is [still stored, and is reported](unprovable-replay-stored-again.md).

## Cost

Not timed. A name tries the topic's other principals each time it widens the span of positions that it has used in a log, and not only at its first row. Principals that share a name take an ID to compute for each of their names at each election, and a look-up for each row.

## Test

`NamesakesTest`, and [its script](../../testing/repro/copies/renamed-replay-stored-again), which now finds 30 messages of 30 rows.
