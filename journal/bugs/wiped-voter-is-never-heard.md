# wiped-voter-is-never-heard

- Status: open
- Class: Stops
- Found by: the simulator, on seed 831

## How it showed

After several faults, a restarted voter of the controller and a wiped one wait to hear from each other, though both run.

The third voter had been vouched for, and another cluster had used the wiped node's address. The controller still had no leader 72 s after the last fault.

## Cause

Not traced. It is not known whether a5a6928b has it.

## Fix

None has been tried.

## Test

`SeedsTest.aWipedVoterJoinsBesideARestartedOne`. The seed will tell another story once any trace moves, so write it as a script first.
