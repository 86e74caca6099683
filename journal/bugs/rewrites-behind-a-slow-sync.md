# rewrites-behind-a-slow-sync

- Status: fixed
- Class: Stops
- Found by: seed 1940, once the simulator's reserve had been restored to 2 MiB

## How it showed

While one sync of its log was slow, a full replica's rewrites took four fifths of the reserve.

## Cause

A rewrite repays its loan when it ends, but its source is deleted only after a checkpoint, which waits for that sync. So each next rewrite borrowed from what was left.

## Fix

A replica begins no rewrite while its copies of undeleted sources exceed an eighth of the free space.

## Cost

On a nearly full disk, rewrites pause for up to half a second after each checkpoint.

## Test

`TightDiskTest.rewritesDoNotFillTheReserveWhileOneSyncIsSlow`.
