# slow-release

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

Releasing 125 sub-keys overran 60 s, in seed 68863 at 5154804.

## Cause

Replaying that seed at 5154804 showed it. Sixty replays asked the dead-letter topic's leader for their pages at once. Its connection dropped the answers that did not fit in its queue, and each of those cost a timeout and a pause, 3 s in all. So only a few got through in each round.

## Fix

A leader has one such read under way for each log, and the rest wait their turn.

## Cost

A lost answer now delays the replays behind it too, by 2 s.

## Test

`MassReleaseTest`, which took 50 s without the fix.
