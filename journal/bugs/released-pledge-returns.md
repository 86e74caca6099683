# released-pledge-returns

- Status: fixed
- Class: Loss
- Found by: a tester of the core. [The pledge](../pledges.md) brought it

## How it showed

Node 4 of four was down, so the others pledged. It returned, they were released, and it acknowledged messages beside one of them. Then two of the controller's nodes started on snapshots.
Logs that had only one replica on those two reopened without node 4, and lost all 383 of those messages.

## Cause

Two lost disks of the controller are beyond noticing. Its log lost the releases, so the directory showed the pledges again. Each log's safety had come to rest on the controller's disks too.
Once that was mended, node 4 had the only copy, and was refused for a directory that the controller had lost. Yet that differed only in what the outage itself had changed.

## Fix

1. **The pledges go.** A disk goes back only across a restart. So the controller releases every pledge if two of its replicas may have restarted ([how it knows](pledge-returns-unnoticed.md)). A release is safe at any time, and pledgers that run on pledge anew.
2. **The newer node gives way.** Terms, leaders, arbitrations, and which nodes are up and where, give out no ID, and the nodes report them again. Every other change is *lasting*.
   The controller sends its whole directory to a node of another history. The node takes it in place of its own, and keeps its replicas, if (`Fork.mayGiveWay`):

| Condition | Why |
| --- | --- |
| The controller has all of the node's lasting changes | No ID, generation or catalog version has two meanings |
| The controller has one that the node lacks. The restart of two of its replicas is one | The pledges have been released by then. Of two histories only one gives way. And a folder that has seen the cluster restart since a backup is [still refused](node-newer-than-the-backup.md) |
| The node has not been up in the controller's history | No copy of its disk has run there. So after such a restart the controller finds each node up anew |

A bond outlives the exchange. If its serial is ahead of the controller's, one release ends it.

Otherwise the node stops, as in an [uneven backup](uneven-backup.md). If the controller has lost a lasting change, it first [takes that back](controller-forgets-a-change.md).

## Cost

- **Availability.** A replica that restarts beside an outage, together with two of the controller's nodes, waits for the absent one or for a vouch, as it did before there were pledges. So does a whole cluster that restarts or is restored with a node missing.
  That is one more case of [restart-beside-an-outage](restart-beside-an-outage.md).
- A folder that a restore missed is no longer refused, if the backup was of a running cluster and nothing lasting followed it. Its logs recover to their newest copy, or close if both its peers restarted after the backup. A vouch for those peers meanwhile would be false.
- A node's version can go back. By a reading, a worker that ran on may then miss changes to the list of nodes until the version has passed what it saw.
- **Protocol and format.** Two points in a heartbeat, one more kind of change, and a list at the end of the directory, of an update and of the controller's checkpoint. Old folders open.

## Test

`LostNewsTest`, `PledgeTest.twoOldCopiesOfTheControllerBringNoPledgeBack` and `…norCostAMessage`; on real processes, `LostNewsIT`.
