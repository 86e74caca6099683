# A refused node's messages

## The problem

Three bugs left acknowledged messages on a node that the cluster would not take back: [a forgotten node](bugs/refused-after-a-rollback.md), [a retired one](bugs/two-clusters-after-a-rollback.md), and [the originals of two replaced nodes](bugs/paused-node-beside-two-changed-disks.md). Only an export could read them.

## What was built

Such a node closes its replicas, and runs `HistoryCopier` on each folder before it stops (`FinalCopy`). It uses the directory that came with its refusal. It dials with no introduction, and is answered on that connection, since its ID may belong to another node.

Its folder may be of any age. So it copies a lane only from an offset at which the two histories are seen to differ, or if the cluster has yet to reach that lane's birth. Its last line says whether anything may be left.

Before it copies, it has the controller list its folder, and it takes that back only if the copy is complete (`FolderReport`). The controller lists a refused node that falls silent without saying so, too.
An empty disk at that address settles nothing, since the folder may only have been moved aside. Before, health called such a node no problem 2 s after it had stopped, and forgot it at an election.

## Options

| Option | Why not |
| --- | --- |
| Believe the node's directory | It undoes a restore that was meant, which was a loss |
| Set the folders aside, and rejoin | Its ID may be in use, and its incarnation and epochs would fence intact replicas |
| A node that has stood still takes the restart check | A plain pause beside an outage would need a vouch. And the originals also serve with no pause |
| Copy whatever cannot be compared, as a folder that is set aside does | Last year's snapshot would deliver last year's messages again |

## Wrong guesses

The originals were thought to be fenced once the cut was mended. Their logs showed that they never heard of it: each answer went to the nodes that had their IDs.
