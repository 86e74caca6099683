# quick-restore-stops-a-replay

- Status: open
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

## Why it is open

No fix was built for a restore. To presume such a row unless its own sub-key has a lower one would let the replay through. But it would also confirm a row that was skipped, or that [a false mark](copy-of-a-copy-covers-a-gap.md) covers, and that is a loss (`SkippedRowsTest.aRowUnderAnInferredMarkIsNotPresumed`). So that rule holds [only for marks that no site inferred](switch-stops-an-honest-replay.md). The restore would have to record its scope, and mark the rows that it leaves out.

## Test

[Its script](../../testing/repro/copies/quick-restore-stops-a-replay), with `Replay.java`.
