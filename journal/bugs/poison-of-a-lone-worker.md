# poison-of-a-lone-worker

- Status: open
- Class: Stops
- Found by: the fix of [one-bad-worker-parks](one-bad-worker-parks.md). It is what is left of [sealed-poison](sealed-poison.md)

## How it showed

A group's only worker meets three poison messages in a row at the end of a sealed lane, or one before it has handled any. With no other lane to read, it dead-letters none, and the lane's children wait.

One sound worker beside a broken one dead-letters nothing either, until that one is mended or stopped.

## Cause

A worker that rejects all that it is given looks the same as one with the wrong schema, which must dead-letter nothing. And a rejection needs a second worker's, if there is one.

## Fix

None is possible while one bad worker is to dead-letter nothing: the two cases make the same calls. Believing the worker was tried, and parked hundreds of sound sub-keys. The messages are reported as stuck. A second sound worker frees the lane, and so does `group dead-letter`.

## Cost

None.

## Test

`SealedPoisonTest.soIsARunOfThem`, whose case of one worker is marked.
