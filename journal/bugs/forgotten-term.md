# forgotten-term

- Status: fixed
- Class: Stops
- Found by: the simulator, seed 50 at 55bec94b

## How it showed

A producer went on sending to a destroyed node, although every other node told it who led the log.

## Cause

A replica names its candidate to producers as soon as it has voted. Its disk was full, so its vote in term 6 was never saved. It lost power, the candidate was destroyed, and the log reopened in term 2.
The producer ignores a route of a lower term, until the node that it takes for the leader says otherwise. That node never answered.

## Fix

A replica names a candidate only once the term is on its disk. Terms can also go back when disks do, so after every 32 questions about a log that does not answer, a producer takes the next route whatever its term.

To take any older route sooner was not built: behind a partition, a producer would go back and forth between old and new news.

## Cost

A producer hears of a candidate one sync later. In a long outage it may try an earlier leader once in 19 s.

## Test

`UnsavedVoteTest`, and `LeadersTest.aLeaderThatStaysSilentGivesWayToOneOfALowerTerm`.
