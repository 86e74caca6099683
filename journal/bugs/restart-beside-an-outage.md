# restart-beside-an-outage

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e
- Summary: A restart while another replica is down stops the log until that one returns, or an operator vouches: if both nodes hold the controller, as in any cluster of three (a larger one replaces the first in 30 s, or in 3 s if its zone has failed), if they went down within about 3 s, or if two of the controller's nodes restart too (at times, one). Where disks are never restored, `trust-disk` avoids it
- Fix: tried

## How it showed

A restart while another replica is down stops the log until that one returns, or an operator vouches. A hasty rolling restart chains such waits.

## Cause

Replica A restarts while C is down, and B runs on. A's disk may be an old copy, which has forgotten what only C saw, so A waits for C (`RestartCheck.missing`). The log stops although two intact disks are running.

## Fix

**Mended wherever the controller runs on**, by [a pledge that the controller holds](../pledges.md). A, B or both may then restart beside C's outage, again and again, and C may return while B is down.
An earlier pledge, held by B, lost messages in eight ways and was undone. That page says why none of them is left.

[A memo in the machine's memory](../resuming.md) was built, and is not in the product, since it loses messages that waiting keeps. `trust-disk` avoids the stop where disks are never restored. Where a vouch is needed, health prints one command for all the nodes.

These still stop:

| Case | Why |
| --- | --- |
| Both nodes hold the controller, in **any cluster of three**. A larger one [replaces its voter](../outages.md#the-controller-does-not-wait) after 30 s; or from format 6, in about 3 s if its zone has failed | Its log has nobody to hold a pledge. The attempt to do without was built, shipped and undone: it lost messages ([replaced-holder](replaced-holder.md), [pledge-leftovers](pledge-leftovers.md)). Nor can three replicas do it alone: B cannot tell that it has been replaced, so either it never is without its own consent, or it may clear an old copy |
| A goes down within about 3 s of C, or within 1 s of its own last start | There is no pledge yet. The time could be shortened, which was not tried, but not to nothing. With B cut off, A and C may or may not have saved a message before both lose power, and an old copy of A's disk looks the same in both cases |
| Two of the controller's nodes restart while A is down, as when the whole cluster does | The controller may have lost a release, so it [releases every pledge](released-pledge-returns.md). So it does after one, if the third is not heard within 1 s, or if that one leads with no entry after its checkpoint |
| The pledge tells of an entry that only its maker has, and that one is then lost | A may have acknowledged it, on a newer disk. It says whom it waits for, and a vouch ends that. Seed 2740 of 3e417c9b showed it, and `KnownStopsTest` has it |
| A disk is back after its node ran on an empty one, and is then fenced | That counts as a restart, and revokes a vouch, which must be repeated |
| C's node answers the controller, but its disk hangs; or the log is between two sets of voters, or its learner is out | Nobody pledges against those |

The simulator's clusters have at most six nodes, and its faults come close together, so most of its stops are of these kinds. Of the first 1,000 seeds, 493 start with over three nodes. An operator was needed in 64 of those, and now in 55. Clusters of three are unchanged. With the checker and the seeds as they were changed since, it is 114 of the 1,000, and 59 of the 493.

## Cost

See [pledges.md](../pledges.md#cost). It brought two rarer stops, [bound-without-a-controller](bound-without-a-controller.md) and [copy-beside-a-dead-node](copy-beside-a-dead-node.md), which proved to be a loss, and is fixed.

## Test

`PledgeTest`, `OverlappingOutagesTest` and `MajorityAliveTest`. What is left: `RestartBesideAnOutageTest` and `PledgeTest.aReplicaThatCrashesWithAnotherServesAgain` and `…theControllerKeepsPledges…`, marked; `testing/check/run restarts`.
