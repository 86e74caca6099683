# never-catches-up

- Status: not a bug
- Class: Stops
- Found by: seed 73100715 of the simulator, on a5a6928b

## How it showed

Node 1's new replica of log 4 was still catching up after every fault had ended.

## Cause

Node 4 was destroyed, and node 3 restarted. So logs 3 and 4 were stopped by [restart-beside-an-outage](restart-beside-an-outage.md), and node 1 had no leader to catch up from.

The simulator's operator vouches only if that bug explains every stopped log. Log 5 had lost a founder before its first election, and two of the three nodes left were draining, so it could not be founded afresh.
The operator ended those drains only after it had looked, and did not look again.

## Fix

`KnownStops` leaves out a log that has had no election, while there are too few nodes to found it. It must still be whole at the end. With that change alone, the seed passes on a5a6928b.
