# slices-never-rejoin

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

With calls of 100 ms, isolated slices pile up until isolation and replays stop.

Trigger: a handler with concurrent calls of 100 ms, and steady traffic that loads its workers lightly. Some call is then always under way.

## Cause

`Feed.rejoin` stops the lane for 20 ms, and gives up unless every joining slice has handled all that it was sent by then. That seldom happens, and `Balancer` tries the same run again for ever. At 32 isolated slices `Failures.decide` isolates no more, and at 64 `DeadLetters.beginReplay` begins no more replays.

## Fix

None yet.

## Cost

None yet.

## Test

`SlowCallRejoinTest`.
