# evicted-poison

- Status: fixed
- Class: Stops
- Found by: reading the code, and later reproduced

## How it showed

Of 12 poison messages of 900 KB, with buffers of 2 MiB, only 3 to 6 were dead-lettered in five minutes.

## Cause

Such messages take turns in a worker's buffer, and each is evicted after two attempts. An attempt counted only if another message had succeeded between those two, which are 20 ms apart on an idle worker.

## Fix

Every attempt that [the handler rejects](partial-outage-dead-letters.md) counts, under whichever grant.

## Cost

None of its own.

## Test

`FullBufferTest`.
