# slices-never-rejoin

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

With calls of 100 ms, isolated slices pile up until isolation and replays stop.

Trigger: a handler with concurrent calls of 100 ms, and steady traffic that loads its workers lightly. Some call is then always under way.

## Cause

Slices rejoin at an offset that all of them have handled, and the lane stopped for only 20 ms to let them reach it. With calls of 100 ms and steady traffic, some call was always under way.

## Fix

If an isolated slice is among them, each attempt waits twice as long as the last, until one succeeds.

## Cost

For each such rejoining, the lane's delivery pauses a few times, for up to about as long as a call takes.

## Test

`SlowCallRejoinTest`.
