# worker-through-a-rollback

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Loss. B10, N20. (Lead 3.)
- Trigger: the rollback, with a worker that is frozen until a waiting producer has refilled the lanes.
- Effect: the group handles 800 of 1,000 new messages, with a lag of 0 and no error.
- Runs: 2 of 2; 0 of 1 with no freeze. Control: the same with no rollback, 1,000.
- Cause: the worker keeps its old offset for a grant that is assigned again (`Inbox.java:231`). The leader has just sent that far, so it believes the report (`SliceSender.java:283,409`).
- Fix: for an inherited grant, judge the worker's first report by the lane's end at the takeover. The whole fix is to name the term in pages and reports.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/worker-through-a-rollback).
