# raised-copy-claims-too-much

- Status: open
- Class: Wrong answers
- Found by: a tester (a model), in the cost of [old-copies-claim-too-much](old-copies-claim-too-much.md). A unit test shows its cause, and no script was written

## How it shows

A topic was switched, promoted or restored in format 4, and fb4bf858 then raised its cluster to format 5. A read there may claim a span that the copy never had, with status 0:

- the whole topic, if the lanes that it reads got no message before the raise; or
- the time between their last message and a forced promotion.

So may a read of an archive that an older copier began on such a topic.

## Cause

Format 4 dated no copy, and fb4bf858 did not date the end of that format. Only messages with no stamp show it, so `Copies.undatedMillis` has nothing later to go by.

## Why it stays

Lanes with no such message look just like those of a cluster that was founded in format 5. To claim nothing of either would make every read of those partial too.
A lane whose messages are all of format 4 could claim nothing until its next message. That has not been tried.

## Test

`CopiesTest.aCopyOfFormat4ClaimsNothingBeforeItsForcedPromotion`.
