# release-runs-twice

- Status: open
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

One `group release` is executed twice, if its answer is lost.

The replay fails, and the sub-key is parked again within the 2 s that the command waits. Its retry then releases the sub-key a second time, with a second `AUDIT` line. That breaks G4.1: a command is executed at most once. Nothing was lost, since a discard names an absolute number.

It showed in 2 runs of 2 at e6ee4ec8, and not when the answer arrives. It also shows on a5a6928b.

## Cause

`LaneTickets` records no outcome. An attempt whose ticket is spent or old is issued a new one, which a caller that is still waiting uses.

## Fix

None yet. A release could name the parking that it saw, or the log could record each ticket's outcome. The second would also mend [done-skip-is-refused](done-skip-is-refused.md).

## Test

`testing/repro/record/release-runs-twice`.
