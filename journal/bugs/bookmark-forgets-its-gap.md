# bookmark-forgets-its-gap

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

Once a bookmark has passed messages that expired unread, each later run says that it gave all from the topic's beginning, and ends with 0.

One node, and no fault. 100 messages expire between two runs of `read --bookmark --count 150`. The run that meets the gap names it, ends with 1, and says `stopped short. The same command goes on`.
The same command then ends with 0: `Read 40 messages: all from the topic's beginning until this read began.` The runs gave 290 of 390 messages, and no summary has said `all but those missing`.
A job that repeats the command until it ends with 0, as it must after a failover, takes the output for whole.

That breaks H1: the span that it says it covered lacks 100 messages. It showed on fa7f3187 in 2 runs of 2. In the control nothing expires, and the runs give all 390. It also shows on a5a6928b.

## Cause

A summary speaks for all of a bookmark's runs, and the bookmark keeps `droppedMillis` for that. But only a first run notes it. `ReadCommand.hasGap` lasts for one run, and nothing in the bookmark says that it has passed a gap.

## Fix

A gap raises the bookmark's `droppedMillis`, at the cluster and in an archive. That run and later ones claim only what follows it. Later ones still end with 0.

## Cost

One more call at each gap. The span that is claimed leaves out what was given before the gap.

## Test

`RetiredLaneTest.itClaimsOnlyWhatFollowsAGap`. [Its script](../../testing/repro/standbys/bookmark-forgets-its-gap) passed in one run after the fix.
