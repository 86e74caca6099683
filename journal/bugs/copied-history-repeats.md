# copied-history-repeats

- Status: open
- Class: Wrong answers
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator

## How it showed

A send was stored and not answered. Two of its log's disks then went back, and its producer sent it again, to the reopened log. The third replica's messages were later copied in, so it was stored twice, with one ID.
A handler that is idempotent by the ID is not harmed.

## Cause

`HistoryCopier` copies all that follows the offset at which two histories part. The log deduplicates by sequence numbers in a lane, and stored records do not carry those.

## Why it is open

No fix was built. The copier would have to look for each ID in all that the log has stored since, and in its children.

## Test

`UnrepairedRollbackTest.aSendThatWasInDoubtIsStoredOnce`, marked.
