# skip-is-unknown-in-an-old-topic

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

Once one message of a lane has expired, a skipped number fails as "unknown", and not as a `NumberConflictException`, though the leader remembers every row of its name.

Three nodes with the default settings, and no fault, seal or restart. One message of another producer expires. A named producer then stores rows 1 to 20 but for row 10, and all 19 are retained.
Each send of row 10 fails with `unknown: number 10 seems to have been skipped, or used for another message, but retention has dropped the proof`. Retention has dropped nothing since before the name's first row.

That breaks J21 as it was frozen, by which it is a conflict within the last 16,000 numbers. It befalls every topic that is older than its retention. The guide's answer to "unknown" is to start a new producer and replay, which fails in the same way each time. Nothing is lost or stored twice.

It showed on 212b07b6 in 2 runs of 2, for 6 sends of 6. In the control nothing has expired, and 3 of 3 are conflicts. **It does not show on a5a6928b,** where 3 of 3 are conflicts.
named-producers.md admits it, but no bug lists it. [broken-numbering-goes-unnoticed](broken-numbering-goes-unnoticed.md) admits it only where the leader does not remember the rows around it.

## Cause

`NumberedAppends.compare` lets a search end at a lower number only if memory says `DIFFERENT`. For a skipped row it says `ABSENT`, so the search reads all that is retained. `NumberScan.compare` then says `UNLIKELY` of any trimmed lane, and `answerDuplicate` makes that a plain rejection.
That caution is for rows that a mirror or a restore copied in, but it is applied to topics that never had either. By reading, a gateway makes it `UNAVAILABLE`, so a Python or TypeScript producer retries until its deadline.

## Fix

A leader's memory of a skip is true unless the name had earlier records of which no watermarks tell. So the leader now answers from memory, with no search, if it knows that the topic has none (`NumberedAppends.knowsEveryName`).

| such records may come from | how the leader knows |
| --- | --- |
| format 4, which dropped silent names and made no marks for copies | The directory records a topic's creation only in format 5 |
| a spare name that was dropped for room | The trim leaves a *lapse*: one row for the topic, which follows its lanes as watermarks do |
| another site, where they expired before they were copied | A log notes a lapse when it adopts a standby, or a topic that is being restored |
| copies after a rollback, whose watermarks come with their lane's merge | Another open lane overlaps this one |

In those cases it searches as before, and [may answer "unknown"](skip-is-unknown-where-names-were-dropped.md).

| option | why not |
| --- | --- |
| Trust memory always, as a5a6928b does | It [calls a stored row skipped](promotion-calls-a-copied-row-skipped.md) |
| Trust it in a lane that has had no copies | A name may have been dropped, and a retired ancestor may have had copies |

## Cost

In format 5, a log's checkpoint has one more row for each topic with a lapse. Each seal of a restored topic is followed by a transfer of names, even if it has none. That was not timed.

## Test

`SkippedRowsTest`, `SilentNamesTest`, and [its script](../../testing/repro/record/skip-is-unknown-in-an-old-topic), with `Rows.java`. No test has a skip beside a rollback's copies.
