# quick-restore-stops-a-replay

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

After `archive restore --messages unhandled`, an outbox that kept both rules fails at its first replayed row, at every start, even with `replaying`. So it never sends the rows that were lost, or any new one.

It breaks named-producers.md's word that `replaying` confirms rows whose proof has been dropped, and history.md's that a replayed outbox fills in what was lost. A named producer stored rows 0 to 199, and the group handled all but the 4 of two failing orders. The restore has those 4. A replay from row 100 ends with `unknown: number 100 has been passed, but retention has dropped the proof`. The topic gets 0 of the 100 new rows.
The operator can only skip rows by hand, and cannot ask which of them were stored.

It showed on fa7f3187. The control restores with the default scope, and gets 100 `DUPLICATE` and 100 `STORED`. It does not show on a5a6928b, which stores the replayed rows again, and then the new ones.

With one failing order instead of two, the marks cover only that order. The replay then goes through, and 99 handled rows are answered `STORED` and stored again.

## Cause

The restore marks the whole span of the positions that it imports, up to their highest number (`SpareNames.infer`). The marks are true, but the handled rows under them were left out on purpose.
The search finds a lower number of another sub-key, so `ReadBacks.beforeTheLanes` answers `UNLIKELY`, which no option confirms. That takes what is missing to be a prefix of the lane, as retention leaves it. This scope leaves out a prefix of each sub-key.

By reading, no failing order is needed: it is enough that the group had got further in one slice, or in one child of a starting lane, than in another. The same holds for a name whose marks were inferred after a forced promotion, if its source's lanes had been trimmed apart. A later switch changes neither.

## Fix

The restore reads the retained messages that it leaves out, and tells each lane their names' highest numbers (`ImportNumbers`). A replayed row that was handled is then [unproved](../unproved-rows.md), and with `replaying` the outbox goes on.

## Cost

That scope now reads as much of the archive as the default does, though it writes only what was unhandled. To save that, manifests would have to hold the names' watermarks.

## Test

`SpareNamesTest.rowsThatARestoreLeftOutAreNotStoredAgain`, `ArchiveModelTest.aQuickRestoreTellsOfAllThatItLeavesOut`, and [its script](../../testing/repro/copies/quick-restore-stops-a-replay).
