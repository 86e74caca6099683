# merges-fill-the-heap

- Status: fixed
- Class: Crashes and holes
- Found by: a tester, attacking the fix of [small-messages-fill-the-heap](small-messages-fill-the-heap.md)

## How it showed

With `segment-bytes` 1GiB and six logs a node, two idle nodes ran out of heap 90 s after 26 million empty messages.

## Cause

Merges went by bytes alone, and so joined again the segments that had closed by their messages. A merge holds its whole index on the heap, and evenly loaded logs merge together.

## Fix

Segments are merged only while their indexes come to 4 MiB or less.

## Cost

Somewhat more files, for small messages.

## Test

`SmallMessagesTest.suchSegmentsAreNotMergedAgain`.
