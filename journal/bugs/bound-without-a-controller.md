# bound-without-a-controller

- Status: open
- Class: Stops
- Found by: the fix of [restart-beside-an-outage](restart-beside-an-outage.md), which brought it; and a tester of that fix
- Summary: After a node has been down, as in a staggered stop of the cluster, its logs need the controller before any replica can restart, or it can stand in for another
- Fix: tried

## How it showed

Replica C has been down for over 2 s, and returns while the controller is stopped, out of reach, or unable to commit. If a second replica then fails, or **any replica restarts, even with all three running**, the log waits for the controller. It used to go on.
Health says "cannot work with node C until the controller answers". The replica that restarted says that it waits to hear from a node that is up.

The plainest way there is a planned stop of the whole cluster, in which one node exits seconds before the rest, and then a start without one of the controller's nodes. On six real nodes a running producer then saved 0 of 120, where it used to save about 60.
Stopping all at once left bonds too, in 2 of 4 runs on a busy machine.

## Cause

The other two have [pledged](../pledges.md) not to work with C, nor to witness an epoch that the controller lacks. Only the controller can release them, and a bond outlives a restart.

## Fix

None is possible while a pledge counts. The controller may be running on the other side of a cut, where an old copy of A uses the pledge beside B.
It loses nothing, and ends when the controller is back; unless a replica goes down just then, before the others have rejoined. In the planned stop, the controller needs its node or a vouch, as it did before.

**Tried: no pledge by a node that has been asked to stop.** It was built, and run on simulated clusters of six and nine. If the last node was asked at most 1 s after the first, it left no pledges, where there had been up to 9.
With 3 s between them it left 6, where there had been 6 and 10. Neither marked test stops a node gracefully, and a node that is restarted early in an outage would lose its pledge. It was not kept.

## Cost

None.

## Test

`PledgeTest.aCutThatMovesToBAndTheControllerStopsNoLog` and `…aClusterThatStoppedDuringTheOutageServesWithoutTheController`, marked.
