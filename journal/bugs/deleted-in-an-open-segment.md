# deleted-in-an-open-segment

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A deleted topic's messages stay on disk for as long as its neighbour's.

## Cause

A topic is deleted while it has messages in the open segment, which another topic shares. All settings are the defaults.

`Lanes.adopt` removes its lanes, so when the segment closes, their runs are left out of the index file. `Compactor.measure` counts garbage from that file's rows, finds none, and never rewrites the segment. The deleted messages stay on every disk for as long as the other topic's do, up to a segment of them in each log. Promise 8 says about a minute.

## Fix

The index lists a deleted lane's bytes too, so the compactor sees them. See [refused-appends-fill-disks](refused-appends-fill-disks.md).

## Cost

None of its own.

## Test

`DeletedInOpenSegmentTest`.
