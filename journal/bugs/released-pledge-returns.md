# released-pledge-returns

- Status: open
- Class: Loss
- Found by: a tester of the core, in the fourth session. [The pledge](../pledges.md) brought it

## How it showed

Node 4 of four was down, so the others pledged. It returned, they were released, and it acknowledged messages beside one of them. Then two of the controller's nodes started on snapshots.
Logs that had only one replica on those two reopened without node 4, and lost all 383 of those messages.

## Cause

Two lost disks of the controller are beyond noticing. Its log lost the releases, so the directory showed the pledges again. Each log's safety had come to rest on the controller's disks too.

## Fix

**Mended in part: those logs now stop, and no offset is used twice.** A disk goes back only across a restart. So a new leader of the controller releases every pledge in its first entry, unless it knows that at most one of its replicas has restarted since it last applied a change (`Controller.mayHaveLostCommits`).
A release is safe at any time, and no replica joins on a pledge before that entry. Pledgers that run on pledge anew.

What is left: node 4 has the only copy of those messages, and a directory that the controller has lost. It stops as in an [uneven backup](uneven-backup.md), so they cannot be read. **Do not empty its folder.**
To admit it, the controller would have to give out again the versions and IDs that it remembers with other meanings.

## Cost

**Availability.** A replica that restarts beside an outage, together with two of the controller's nodes, waits for the absent one or for a vouch, as it did before there were pledges. So does a whole cluster that restarts or is restored with a node missing.
That is one more case of [restart-beside-an-outage](restart-beside-an-outage.md).

## Test

`PledgeTest.twoOldCopiesOfTheControllerBringNoPledgeBack`; and what is left, `…norCostAMessage`, marked. On real processes, `released-pledge-returns.sh` still ends with 1.
