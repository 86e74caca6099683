# bookmark-reports-a-loss-past-its-span

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

`read --to TIME --bookmark` says that messages of its span expired unread, and ends with 1, though it has given every one.

Three nodes with the default settings, and no fault. The first run gives all 100 messages before a time that has passed, and says so. Then 50 later messages are saved, and expire.
The same command now says `missing: lane 10001, offsets 100 to 149` and `all but those missing`.

That breaks H1 and N3, as [bookmark-reports-a-false-loss](bookmark-reports-a-false-loss.md) did. It showed on 212b07b6 in 2 runs of 2. In the control one later message is saved before the first run, and the second ends with 0. It also shows on a5a6928b.

## Cause

`LiveReader.read` finishes with a lane only at a seal, or at a message that is too late. It ignores `LaneExtent.timeMillis`, which shows that the log's clock has passed `--to`. Lanes that are born after `--to` and then retired are named too.

## Fix

A read finishes a lane whose clock has passed the span's end, as it does one with a later message. Once it has finished every lane, no later lane is named.

## Cost

It works only after `cluster upgrade`, since format 4 does not tell a lane's clock.

## Test

`RetiredLaneTest.itMissesNothingThatWasSavedAfterItsSpan`, and [its script](../../testing/repro/record/bookmark-reports-a-loss-past-its-span).
