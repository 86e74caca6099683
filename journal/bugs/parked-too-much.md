# parked-too-much

- Status: open
- Class: Stops
- Found by: the fix of [oversized-entry](oversized-entry.md), as its cost

## How it showed

A group that had parked over 12 MiB of sub-keys and errors in the parents of one merge stopped at their child until it was sought. Only that group stops.

## Cause

A lane inherits its parents' parked sub-keys in one entry, so `ParentGate` refuses more than fits. Each parent parks up to 100, however many siblings it has, and may do so after the merge.

## Fix

In part. A child that cannot inherit it all now drops the errors first (`Inheritance`). So the widest merge of 256 parents, each with 100 parked, fits if a key and its sub-key average 440 bytes together, however long the errors.

**Still open:** with longer keys, or in merges of merges that a group has yet to read, the sub-keys themselves may not fit. With keys of the largest size that takes about 60 full parents, or 21 from a worker that lies.
**Some stop must remain.** To forget a parked sub-key leaves a gap, and to keep every one leaves a cursor unbounded, so a group that parks without end must wait somewhere. It would be better to wait in a parent, where a mended handler frees it.
But a parent cannot know its share: it may park before the merge exists, and the child between them has inherited nothing when the merge is judged. To give each lane a fixed share at its split would leave the lanes of a deep split next to none, in plain use. Neither was built.

## Cost

Past 12 MiB, a sub-key's error, and that of its later dead letters, reads "see its first dead letter".

## Test

`OversizedEntryTest.theGroupGoesOnToTheChildOfEighteen`. `…OfTwentyOne` is marked.
