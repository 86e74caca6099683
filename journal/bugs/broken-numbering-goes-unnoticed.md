# broken-numbering-goes-unnoticed

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Wrong answer. **Promise:** J21. It widens presumed-duplicate-is-not-stored, since it needs no seal, restart or eviction.
- **Trigger:** on 60 lanes, 20 names each send rows 0 to 99 but for 50. Each then sends 50, and reuses 95 for another key.
- **Effect:** 11 or 12 of the 20 skipped rows are confirmed as `PRESUMED_DUPLICATE`, and not stored. Of the reused numbers, 3 to 6 are too, and up to 5 are `STORED`.
- **Runs:** 2 of 2.
- **Control:** one lane. All 40 are conflicts.
- **Cause:** `RecentNumbers.java:73,79` cannot tell if the lane has no row of the name, or got its first after that number. A log whose floor lags takes a reused number for a new one.

## Fix

That of [presumed-duplicate-is-not-stored](presumed-duplicate-is-not-stored.md): no row is confirmed unless it is stored. A reused number that is answered `STORED` is truly stored. That part is now [number-reused-across-logs](number-reused-across-logs.md).

## Cost

A conflict is reported only after a search. If the lane is long or trimmed, and the leader does not remember the rows around it, the send may fail as unknown instead.

## Test

`ProvedDuplicatesTest.aSkippedRowIsAConflictInALaneThatHasNoEarlierRowOfItsName`, and [its script](../../testing/repro/writes/broken-numbering-goes-unnoticed.sh).
