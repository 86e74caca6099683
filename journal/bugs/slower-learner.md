# slower-learner

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A replacement that is 40 ms further away is never promoted.

## Cause

A node is lost for good under steady traffic, and its replacement is 40 ms further away than the other two, or takes 40 ms to sync. It follows every log, a few entries behind.

A leader promotes only a learner that, at five ticks in a row, has all that the leader had one tick (50 ms) before (`FollowerProgress.tick`, `Membership.hasCaughtUp`). A follower is sent one batch at a time, so it is up to two round trips behind, and never qualifies. It makes progress, so it is not placed elsewhere either. The logs keep a dead voter for as long as there is traffic, and the restart of any other node then stops them.

## Fix

None yet.

## Cost

None yet.

## Test

`SlowerLearnerTest`.
