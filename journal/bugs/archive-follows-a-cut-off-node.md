# archive-follows-a-cut-off-node

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If a copier's only seed is cut off from its peers, the archive goes on with old settings and groups, and a restored group skips messages that it is owed.

It breaks H6 and H7. After the cut, the retention is raised from 1 h to 30 d, a group is made, and the ledger is sought to the beginning. Over 35 s later `archive status` says 0.3 s behind, and the copier has logged nothing.
The restore has all 300 messages, also those that were sent half a minute after the changes. But its retention is 1 h, the new group is missing, and the ledger gets 200 of 300.
The control has no cut. It was also right with all three nodes as seeds, since each call picks one at random. It showed in 2 of 2 runs on df795ebf. The script could not set up on a5a6928b.

## Cause

`Observation.take` uses `cachedCluster`, which a seed answers from its own directory, however old. The copier's worker and producer find the other nodes, so manifests are still written.

## Fix

Each node's report has its directory's version. If one is newer than the seed's, the copier takes that node's directory, and inspects the nodes again.

## Cost

A second inspection whenever the directory changes during the first. `Admin` has one more method.

## Test

`ObservationTest.aSeedThatIsBehindDoesNotDecideWhichGroupsThereAre`.
