# bookmark-reports-a-false-loss

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

`read --bookmark` says that messages expired unread, and ends with 1, though it has given every one.

It breaks H1, in plain use. A bookmark is at the end of a quiet lane, whose messages have since expired. The lane is split with no new message, and is retired. By default that takes about 2.5 minutes, whatever the retention. The script shortens it.
The next read says `missing: lane 10001, offsets from 100: they expired before they were read`. The lane ended at 100, and the reads gave 200 messages of 200. It showed in 2 runs of 2, on a5a6928b. The control has no split, and ends with 0.

## Cause

Nothing said where a retired parent had ended, so any that the bookmark had not seen sealed counted as a loss.

## Fix

From format 5 a lane is born with the ends of its nearest ancestors that had messages, and a read compares its bookmark with those.

## Cost

Some bytes for each lane, in checkpoints and seals. The report stays too cautious for a lane from before `cluster upgrade`, or with more such ancestors than one merge can have.

## Test

`HistoryGapsIT.aBookmarkReportsRetiredLanesOnlyIfItMissedTheirMessages`. [Its script](../../testing/repro/edges/bookmark-reports-a-false-loss) showed it on real processes.
