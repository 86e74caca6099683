# slower-learner

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A replacement that is 40 ms further away is never promoted.

## Cause

A leader promoted only a learner that, at five ticks in a row, had all that the leader had one tick (50 ms) before. A follower is sent one batch at a time, so under steady traffic it is up to two round trips behind, and never qualified. It made progress, so it was not placed elsewhere either.

## Fix

A follower is **in sync** if it has all that the leader had a second ago (`FollowerProgress`), and that is enough for a promotion. A learner that follows its leader for 30 s and is still not promoted, as with fsyncs of seconds, counts as stalled, and is placed elsewhere.

## Cost

Writes wait for the learner to acknowledge its promotion, which for a far one is a round trip or two, and never over the 1 s that was already allowed.

## Test

`SlowerLearnerTest`.
