# many-backlogs

- Status: fixed
- Class: Delays
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

Once many lanes of a log have fallen out of memory, a group falls ever further behind.

After a pause of 2 s, at 3,000 messages a second and on slow disks, it was 39,111 behind 20 s later.

## Cause

A slice's window (`Credit`) decays while it waits for its turn at the disk, so each read is of 32 KB. And `SliceSender.pump` sends nothing from memory until its reads have ended, by when the cached tail has moved on.

## Fix

The window is kept while a slice waits (`Credit.onWaitingToRead`), and a slice whose reads have reached the cached tail is sent from memory at once. Its worker puts the pages in order. This is round two's refused fix, reviewed.

## Cost

None.

## Test

`ManyBacklogsTest`.
