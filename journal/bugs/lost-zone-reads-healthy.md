# lost-zone-reads-healthy

- Status: fixed
- Class: Wrong answers
- Found by: a tester of fb4bf858 (a model)

## How it showed

Under a minute after one of three zones was lost, health said `The cluster is healthy`, and listed none of that zone's nodes. The metric for down nodes was 0. Every log had two copies in one zone.

## Cause

The controller moved the replicas to the other zones, and then forgot the lost nodes. Nothing told the cluster from one that had only ever had two zones, and `Health` never compared zones.

## Fix

The controller keeps a lost zone's last node listed, while fewer than three other zones remain (`LostNodes`). That is committed state, so it outlasts elections, and needs no new format. Health is degraded, and names the zone and the crowded logs, until a node joins there or in a new zone, or that node is drained.
While three zones are listed, a log with most of its voters in one is a problem. With two it is a note.

Failing every cluster of two zones would have needed no state, but would have stopped their rolling restarts for good. Keeping all of a zone's nodes would have cost a drain for each.

## Cost

A restart by the runbook, and `cluster upgrade`, wait until the zone is back or given up. The controller reconsiders its placement at each tick meanwhile.

## Test

`LostZoneTest`, `ViewsTest.twoCopiesInOneZoneAreAProblemWhileAThirdZoneIsListed`, `CapacityTest.theLastNodeOfALostZoneHoldsNone`, and [its script](../../testing/repro/standbys/lost-zone-reads-healthy).
