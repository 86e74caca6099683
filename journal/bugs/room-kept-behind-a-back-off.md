# room-kept-behind-a-back-off

- Status: fixed
- Class: Delays
- Found by: a developer who was settling a lead about evictions

## How it showed

A worker with a buffer of 1 MiB had a small failing message, and was sent one of 900 KB. Keys in other lanes waited 5 s.

## Cause

[Room is kept](buffer-overrun.md) for a large page, and failing messages that are in its way are evicted, but only after two attempts under their grant. One that has failed often waits 5 s for the second. No other page was taken meanwhile.

## Fix

While such messages are in the way, room is kept only from slices that begin with a failing message (`RoomQueue.keptFrom`). So no more of them come, and the large page still gets its turn.

## Cost

None.

## Test

`FullBufferTest.oneThatWaitsForRoomDelaysNoOtherLane`.
