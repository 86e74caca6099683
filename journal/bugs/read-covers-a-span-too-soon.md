# read-covers-a-span-too-soon

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

`read --to T` says that it gave all until T, and a message is then saved with an earlier time.

It breaks H1 and N3. The disks of both followers stall for a second or two. A message is sent, and stamped. T is 0.3 s later, and `read --to T` begins after T. It ends with 0, and says "all". The stall ends, and the message is acknowledged.
`read --from T` does not have it either. So a job that reads adjoining spans gets 1 of 2 saved messages, and is told of no gap. It showed in 2 runs of 2, on a5a6928b. In the control the first read comes after the stall, and the job gets both.
The message was not yet acknowledged during the first read. What is false is the span that the read claims.

## Cause

`LaneReads.java:150` answers `LocateTimes` from what is applied, though an entry with an earlier stamp is in flight. `ReadCommand.report` claims the span by the clock of the caller. By reading, a log whose time is behind that clock does the same with no stall.

## Fix

None yet. Answer after a commit, as for read-from-a-deposed-leader. Also return the committed time of the log, and claim no span beyond the least of those times.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/edges/read-covers-a-span-too-soon).
