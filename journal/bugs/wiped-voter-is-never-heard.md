# wiped-voter-is-never-heard

- Status: not a bug
- Class: Stops
- Found by: the simulator, on seed 831 of 85eb9420

## How it showed

The controller had no leader 72 s after the last fault. By the nodes' last reports, a restarted voter and a wiped one waited to hear from each other.

## Cause

The wiped node did not run. It had been destroyed at 16 s, and the replay printed the report of its last process. So the controller was stopped by [restart-beside-an-outage](restart-beside-an-outage.md).

The simulator's operator vouches only if a known bug explains every stopped log. Log 4 was [waiting for the controller](restart-without-a-controller.md), which it did not know as one.

## Fix

The operator now knows that wait, and a replay says which nodes are down. With the product unchanged, the seed then passed. Both of those stops stay open.

## Test

`RestartsInTurnTest.aVouchEndsTheWaitAfterAPowerCutThatDestroysANode`.
