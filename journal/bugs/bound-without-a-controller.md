# bound-without-a-controller

- Status: open
- Class: Stops
- Found by: the fix of [restart-beside-an-outage](restart-beside-an-outage.md), which brought it

## How it showed

Replica C has been out for over 2 s, and returns while the controller is stopped or out of reach. If a second replica then fails or restarts, the log waits for the controller. It used to go on with C. Health says "cannot work with node C until the controller answers".

## Cause

The other two have [pledged](../pledges.md) not to work with C, and only the controller can release them.

## Fix

None is possible while a pledge counts. The controller may be running on the other side of a cut, where an old copy of A uses the pledge beside B.
It takes three faults, loses nothing, and ends when the controller is back. The stop that the pledge mends took one fault and a restart, and needed an operator. Three of 1,000 seeds showed it.

## Cost

None.

## Test

`PledgeTest.aCutThatMovesToBAndTheControllerStopsNoLog`, marked.
