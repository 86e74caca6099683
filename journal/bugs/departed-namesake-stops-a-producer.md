# departed-namesake-stops-a-producer

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

Two principals each have a producer named `outbox` in one topic. One loses its rule. The other, if its numbers are lower, is then refused in each log that has not yet had a row of its own. fb4bf858 had no such check.

- **Promise:** J21, that principals share no names.
- **Trigger:** `other` stores rows from 1,000,000 in every lane, and `shop` stores its row 0. The rule of `other` is removed.
- **Effect:** `shop` fails at its first row for another log, and again after a restart, until an operator adds `alias shop shop payments`. Nothing is lost, and the error names that remedy.
- **Control:** while `other` keeps its rule, all 50 rows are confirmed.

So a principal can take names in advance, and they stop their owners once it is revoked. By reading, names from before there were credentials do the same.

## Cause

`Namesakes` refused a name that was new to a log if a namesake that could no longer produce had got as far. It compared no message there, since the namesake's copy may have expired.

## Fix

That rule is deleted. Only an equal row refuses a name, whatever the rules say of its namesake.

## Cost

The rule also refused a renamed producer's replay of expired rows. That is now refused only if it reaches a row that can be compared within 3 s. Otherwise it is [stored, and reported](unprovable-replay-stored-again.md).

## Test

`NamesakesTest.aNamesakeThatHasLeftStopsNobody`, `aRowThatCannotBeComparedIsStoredAndReportedUntilThereIsAnAlias`, and [its script](../../testing/repro/copies/departed-namesake-stops-a-producer).
