# copied-rows-stored-again

- Status: fixed
- Class: Wrong answers
- Found by: a model, as three of the four cases of [named-replay-stored-again](named-replay-stored-again.md)

## How it showed

A named producer's replay was stored a second time after a forced promotion, a restore from an archive, or 7 days of silence.
On real nodes, rows 1 to 100 were stored and copied, and rows 51 to 100 were sent again. The promoted or restored topic then had 150 messages, with 100 IDs.

## Cause

Only a planned switch copied a name's watermarks, and a log dropped them after 7 days. Without them no search began.

## Fix

In format 5 a log keeps *spare* watermarks, which are no principal's, while it has room (`SpareNames`).

- A name that has been silent for 7 days becomes spare. A gateway's session is dropped, as before.
- Each copied record of a name leaves a mark on its source's range. The source stored it after all lower numbers there, and a copy has a prefix, so the mark is true of a lane that producers filled. A restore cuts its imports at the archive's slices.

A row under a mark is searched for, and any other is stored at once. An inferred mark can be false: the source's lane may [itself hold copies](copy-of-a-copy-covers-a-gap.md), or an earlier release's command may restore.
The row then fails as unknown. If a lower number is found, not even `replaying` confirms it.

| option | why not |
| --- | --- |
| Search for each row of a name that the log does not know | Every new name would read all that its lanes retain, and could never start in a trimmed lane |
| The mirror exports the source's watermarks as it goes | They cover rows that it has yet to copy, whose replay would then be refused |
| Remember a name for its topic's retention | It does nothing for the default of 24 hours, and a long retention would use up a principal's names |

## Cost

- Spare names take up to half of a log's room for names, which is an eighth of its room for deduplication. Format 5 has one more command, which trims them.
- A restore makes a call for each of the archive's slices that a lane overlaps, and a replica reads the head of each copied record. Neither was timed.
- A replayed row from before all that was copied now fails as unknown, as after a switch. Numbering that starts again after 7 days is now refused.
- The inferred marks caused [a loss](way-back-confirms-unstored-rows.md), which is fixed, and [a stop](quick-restore-stops-a-replay.md).

## Test

`SpareNamesTest`, `SilentNamesTest`, and [its script](../../testing/repro/copies/copied-rows-stored-again). With the fix, that found 120 messages for 120 rows, after a forced promotion and after a restore.
