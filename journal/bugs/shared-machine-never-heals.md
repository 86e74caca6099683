# shared-machine-never-heals

- Status: fixed
- Class: Stops
- Found by: a tester who attacked the fix of [returns-on-a-peers-machine](returns-on-a-peers-machine.md), which caused it

## How it showed

Two voters came to share a machine, and the third was lost for good. Two new machines joined, but the logs had no leader, and a group read 0 of 1,000 messages.

## Cause

A leader ignored the follower on its own machine, so it never committed the first entry of its term, and could not add the learner that would give the log a second machine.

## Fix

A new leader counts that follower, and may change members, but does not serve until a voter on another machine has all that it has applied (`OpenLog.mayServe`). From then on it ignores that follower, as before. So no message is acknowledged or delivered from one machine.

## Cost

None.

## Test

`SharedMachineTest.aLogThatIsLeftOnOneMachineIsRepaired`.
