# nearly-full-replica-stops-its-log

- Status: fixed
- Class: Stops
- Found by: a scripted test in the simulator, once other fixes had moved its trace

## How it showed

A nearly full node returns, and another is then lost. A minute later, one log has still not adopted a new group.

On a5a6928b it showed on 2 seeds of 30.

## Cause

A full voter can help a stalled log only once it has the rest of the segment that it has open. So a leader keeps that segment short while the voter is away.

But the node returned with 32 KB free beyond its reserve, and so was sent entries. Those took two of its logs into the next segment, which had the full size. The reserve had room for the rest of only one.

## Fix

A follower begins a closed segment by entries only if all that it lacks of the closed ones fits in an eighth of its room (`Followers`). Otherwise it is refilled, which takes whole segments or none.

## Cost

A follower with little room copies the segment that it had open again.

## Test

`FewSegmentsFreeTest.soDoThoseOfANodeThatWasNearlyFullBeforeItWentDown`.
