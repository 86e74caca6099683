# many-backlogs

- Status: open
- Class: Delays
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

Once many lanes of a log have fallen out of memory, a group falls ever further behind.

After a pause of 2 s, at 3,000 messages a second and on slow disks, it was 39,111 behind 20 s later.

## Cause

A slice's window (`Credit`) decays while it waits for its turn at the disk, so each read is of 32 KB. And `Flow.pump` sends nothing from memory until its reads have ended, by when the cached tail has moved on.

## Fix

None yet. The refused work keeps the window while a slice waits (`Credit.onWaitingToRead`), and does not wait for reads in `pump`.

## Cost

None yet.

## Test

`ManyBacklogsTest`.
