# raised-copy-claims-too-much

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model), in the cost of [old-copies-claim-too-much](old-copies-claim-too-much.md).

## How it showed

A topic was switched, promoted or restored in format 4, and fb4bf858 then raised its cluster to format 5. A read there could claim a span that the copy never had, with status 0:

- the whole topic, if the lanes that it reads got no message before the raise; or
- the time between their last message and a forced promotion.

So could a read of an archive that an older copier began on such a topic.

## Cause

Format 4 dated no copy, and fb4bf858 did not date the end of that format. Only messages with no stamp show it, so `Copies.undatedMillis` has nothing later to go by.

This page once argued that lanes with no such message look just like those of format 5. They do to a client. But the metadata records the creation of every topic from format 5 on, so a topic with no such record is older.

## Fix

A lane of such a topic answers `DateCopies` with a time by which format 4 had ended (`UndatedLanes`). No frame changes, so fb4bf858's readers and copiers get it too.

| the lane | that time |
| --- | --- |
| has a stamped message | the first one's |
| was sealed with none | the seal's. Its children answer for the rest |
| is open with none, in format 5 | the present |
| is open with none, in format 6 | the raise, at which its leader commits a date for it |
| was born of a seal in format 5 or later | none is needed |

A copier that opens an older copier's archive asks the live topic. If that may have been a copy, it notes that the archive claims nothing before its first manifest with a stamp.

## Cost

A topic of format 4 that was no copy is answered in the same way, as after a raise straight to 6. So is a topic that the controller lost in a rollback and recovered, since it has no record of its creation either.
The marked unit test wanted the client to work this out alone. It is gone, since only the node can.

## Limits

Leaders must be of this release. An archive that no copier of this release has opened, and that has no message of format 4, still claims too much under `--offline`. It has the same contents as that of a topic which never had an earlier message.
To doubt every such archive would make all of fb4bf858's partial for good.

## Test

`EndOfFormat4Test`, and [its script](../../testing/repro/standbys/raised-copy-claims-too-much), which also reads an older copier's archive.
