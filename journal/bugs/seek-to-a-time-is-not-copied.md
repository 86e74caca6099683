# seek-to-a-time-is-not-copied

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** H14, H17.
- **Trigger:** no fault. A stopped group is sought to a time, and the topic is then switched.
- **Effect:** at the new site it gets 1,100 messages, of which 1,000 are from before that time. Its twin at the old site got 100. A restore did the same, in one trial.
- **Runs:** 2 of 2. **Control** (no seek): 100.
- **Cause:** the cursor is at the start of a run, with a filter, `sinceMillis`. The broker's `StandbyLanes.java:191` and `LaneDelivery.java:426` report only the offset.
- **Fix:** report, or commit, the exact offset that `TimeSearch` finds.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/seek-to-a-time-is-not-copied).
