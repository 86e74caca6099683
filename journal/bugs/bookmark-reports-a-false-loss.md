# bookmark-reports-a-false-loss

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

`read --bookmark` says that messages expired unread, and ends with 1, though it has given every one.

It breaks H1, in plain use. A bookmark is at the end of a quiet lane, whose messages have since expired. The lane is split with no new message, and is retired. By default that takes about 2.5 minutes, whatever the retention. The script shortens it.
The next read says `missing: lane 10001, offsets from 100: they expired before they were read`. The lane ended at 100, and the reads gave 200 messages of 200. It showed in 2 runs of 2, on a5a6928b. The control has no split, and ends with 0.

## Cause

`LiveReader.java:59` takes any retired parent that the bookmark has not seen sealed for a loss. Nothing says any longer where that parent ended.

## Fix

None yet. Keep with each lane the ends of its parents, or the time of the last message of its ancestors, and compare the bookmark with that.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/edges/bookmark-reports-a-false-loss).
