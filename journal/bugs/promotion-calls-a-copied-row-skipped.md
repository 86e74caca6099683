# promotion-calls-a-copied-row-skipped

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After a forced promotion, a named producer is told "not written" of a row that the mirror copied, and that `braid read` prints.

- **Promise:** 5 ("not written" is always true). The relays keep both rules of named producers. They do not keep step 3 of [the guide to a disaster](../../docs/second-site.md#after-a-disaster), since a newer row comes before the replay.
- **Trigger:** West has copies of rows 1 to 5,000. One relay sends row 4,000, its only unconfirmed one, and ten new rows. Another then replays from 4,001.
- **Effect:** `not written: number 4001 was skipped, or was used for another message`. Sending it under a higher number, as advised, stores it twice under two IDs. 2 of 2.
- **Control:** the first relay replays every row from 4,000.
- It also shows on a5a6928b.

## Cause

`NumberedAppends.compare` sets `rises`, since the log's memory says that 4,001 was skipped after the first row that it stored itself. `NumberScan` then ends at West's own 4,000, and never reaches the mirror's copy of 4,001, which lies before it in the lane.
By reading, a restore from an archive has the same hole.

## Fix

A search for a number that seems to have been skipped no longer ends at a lower one. It reads all that is retained.

## Cost

No format changes. In a lane that is long or has been trimmed, a skipped row fails as unknown, saying that it seems to have been skipped. A topic that is known to have had no copies [has since been spared that](skip-is-unknown-in-an-old-topic.md).

## Test

`ProvedDuplicatesTest.aCopiedRowIsFoundBehindALowerOneThatWasStoredAgain`, and [its script](../../testing/repro/suspects/promotion-calls-a-copied-row-skipped).
