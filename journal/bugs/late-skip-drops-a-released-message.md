# late-skip-drops-a-released-message

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A `group skip` that timed out drops its message after a later dead-letter and release.

It breaks G4.1 and D12. A proxy delays the skip until it has timed out. The operator dead-letters the message instead, and then releases it. Both are answered. The message fails in the replay, and then the skip arrives.
The group gets 2 of the 3 messages of that sub-key, and never the first. It showed in 2 runs of 2, on a5a6928b. In the control the skip never arrives, and the group gets all 3.
It was lead 5 of the findings in `record`.

## Cause

`Operations.java:65` gives no ticket to an operation on a lane, as in late-release-discards. `Failures.java:353` matches only the ID of the message, which a replay keeps. So a count of parkings in a release alone would not mend this.

## Fix

None yet. Order skips, dead-letterings and releases by tickets from the leader of the lane. By reading, a late `dead-letter` has the same fault.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/edges/late-skip-drops-a-released-message).
