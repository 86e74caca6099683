# read-covers-a-span-too-soon

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

`read --to T` says that it gave all until T, and a message is then saved with an earlier time.

It breaks H1 and N3. The disks of both followers stall for a second or two. A message is sent, and stamped. T is 0.3 s later, and `read --to T` begins after T. It ends with 0, and says "all". The stall ends, and the message is acknowledged.
`read --from T` does not have it either. So a job that reads adjoining spans gets 1 of 2 saved messages, and is told of no gap. It showed in 2 runs of 2, on a5a6928b. In the control the first read comes after the stall, and the job gets both.
The message was not yet acknowledged during the first read. What is false is the span that the read claims.

## Cause

A leader answered while an entry with an earlier stamp was in flight, and `read` claimed the span by its own clock.

## Fix

A leader answers [after a commit](read-from-a-deposed-leader.md). From format 5 it also gives its log's time, and `read` claims nothing beyond the earliest of those.

## Cost

Until `cluster upgrade`, the caller's clock still counts.

## Test

`HistoryGapsIT.aReadClaimsNoTimeThatTheLogsHaveYetToReach`. [Its script](../../testing/repro/edges/read-covers-a-span-too-soon) showed it on real processes.
