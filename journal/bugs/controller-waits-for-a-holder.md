# controller-waits-for-a-holder

- Status: open
- Class: Stops
- Found by: the fix of [restart-beside-an-outage](restart-beside-an-outage.md), which brought it

## How it showed

One of the controller's replicas, C, is out for a second or more. Another, B, crashes or is cut off before C is back. When C returns, the controller's log waits for B, or for a vouch for A; health says that A "cannot work with" C. Meanwhile so does any other log in the same state, which in a cluster of three is every log. Such a log also waits while the controller has no majority.

If C had restarted, the log waited before too. **If C was only cut off or paused, this stop is new.**

## Cause

A has pledged to B that it will not work with C, and only B can release it. For other logs the controller annuls the pledge. Nobody can for its own. A holder that stops cleanly releases its pledger first.

## Fix

None is possible among three replicas, short of undoing the pledge, and the old stop was the commoner: it took one outage and any restart. If A and C went on without B, A could return as an old copy while C is down. B could not tell that from the plain restart that it must clear.

A vouch for A ends the wait, once the pledge has lapsed: 33 s after B fell silent, or A restarted. The lapse alone cannot, since B may have cleared a copy of A's disk.

## Cost

None.

## Test

`RestartBesideAnOutageTest.aCutThatMovesStopsNoSmallCluster` and `GuardsTest.aNewLeaderFindsALaggingFollowersPlaceAtOnce`, each with one marked case.
