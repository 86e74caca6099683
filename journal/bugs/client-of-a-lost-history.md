# client-of-a-lost-history

- Status: fixed
- Class: Stops
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator

## How it showed

A lane split, and its log then lost that seal with two disks. A producer that had run on did not get its next send saved in a minute.

## Cause

A client's map only moves forward. It keeps the lost lanes, or a term that is higher than the reopened log's.

## Fix

A client cannot tell such a log from a node that is behind, but the log's leader can. A child's ID is committed in its log before any producer hears of it, so one that is still unused after a later commit was lost (`LostLanes`).
The leader then answers as for a retired lane, with the open lanes. So it does if the ID has since been given to a lane of another range. A producer already doubted a term after 32 questions.

That was not enough if every starting lane had split in both histories. Under load, six simulated runs of eight left a producer that failed some keys for good. There were three causes.

| One ID had two meanings, and | Now |
| --- | --- |
| a producer's map had both, so no answer covered all of that lane | It takes the part that is covered (`LaneMap.replaceInPart`) |
| a leader skipped a sealed child by the seal of the other lane, which left a gap in its answer | It names that child (`Successors`) |
| the lost lane was the wider. A named producer was told the range, and kept the rest, for ever | It is redirected, as from any lost lane |

A producer must still be restarted if its topic was lost for good, or a whole log with all of its nodes.

## Cost

A send that was in doubt in the lost lane fails as "unknown", and the later ones in that lane as "not written". A named producer then stops. Once the controller has restarted, a message for the wrong lane is redirected, and no longer rejected as invalid.

## Test

`ClientOfALostHistoryTest`.
