# bookmark-passes-buffered-lines

- Status: fixed
- Class: Loss
- Found by: a tester who read 057b57cd (a model)

## How it showed

In `read --bookmark place | loader`, the loader buffered its lines, and died before the read ended. The same command was then run again.

- With `--count 100`, the loader took all 100 lines and died. The read ended with 0, and the next gave 5,900 of 6,000.
- The whole pipeline was killed in a long read. The next gave 4,973 of 6,000.

## Cause

[The earlier fix](bookmark-passes-dropped-lines.md) moved the bookmark every 2 s, and took it back if the reader went. A read that is killed takes nothing back. And a reader that had gone was excused once the count was reached.

## Fix

Into a pipe, the bookmark passes a run's lines only when that run ends, and only if the reader is still there.

## Cost

A killed read into a pipe repeats its whole run. `--count N --bookmark place | head -N` may fail and repeat its lines, since `head` leaves just as a dead loader does.
Nothing tells the writer of a pipe that its reader failed after the read ended; `consume --exec` is for that.

## Test

`ConsumeIT.aBookmarkPassesNothingIfItsReaderDiesWithTheWholeCount` and `aBookmarkPassesNothingIfItsWholePipelineIsKilled`, and [its script](../../testing/repro/suspects/bookmark-passes-buffered-lines).
