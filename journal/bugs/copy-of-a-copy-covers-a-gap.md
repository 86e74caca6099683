# copy-of-a-copy-covers-a-gap

- Status: fixed
- Class: Stops
- Found by: a tester (a model), by reading, as what is left of [way-back-confirms-unstored-rows](way-back-confirms-unstored-rows.md). It has been shown only in the simulator

## How it showed

A lane holds copies from two lanes of another site, which a named producer had filled up to different numbers. That lane is mirrored, and its standby is promoted by force. The producer's replay then fails as unknown at the first row that was never stored, with any option.
By reading, a restore from that lane's archive does the same. And with `replaying`, such a row is confirmed and lost if it is lower than every row of its name that was copied.

It takes an outbox that was not replayed between the two copyings.

## Cause

`SpareNames.infer` takes a copied row to show that all of its name's lower numbers in the copy's range are stored. That is false of a lane that itself holds copies, and only a planned switch brings the source's true marks.

## Fix

[Nothing is presumed](../unproved-rows.md). With `replaying`, a row under a false mark is reported as unproved, and the replay goes on. None is confirmed.

Such a row is not filled in: its sender has to look for it, and send it under a new number. Two ways to fill it in were not built. A copier could say which of its source's lanes hold copies. But such a row proves only its own position, so a name would take a mark for each sub-key. Or a leader could store a covered row once a search of whole lanes has missed it, which needs a new command.

## Test

`SpareNamesTest.aReplayReportsWhatACopyOfACopyLacksAndGoesOn`.
