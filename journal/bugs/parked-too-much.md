# parked-too-much

- Status: open
- Class: Stops
- Found by: the fix of [oversized-entry](oversized-entry.md), as its cost
- Summary: A group that has parked over 12 MiB of keys and sub-keys in the parents of one merge stops at their child until some are released
- Fix: argued

## How it showed

A group that had parked over 12 MiB of sub-keys and errors in the parents of one merge stopped at their child until it was sought. Only that group stops.

## Cause

A lane inherits its parents' parked sub-keys in one entry, so `ParentGate` refuses more than fits. Each parent parks up to 100, however many siblings it has, and may do so after the merge.

## Fix

In part. A child that cannot inherit it all drops the errors first (`Inheritance`). So the widest merge of 256 parents, each with 100 parked, fits if a key and its sub-key average 440 bytes together.

If the sub-keys themselves do not fit, the child commits the lists of as many parents as do, once the group has finished every parent. The others keep theirs.
The sub-keys that it has can be released there, and are replayed although the child's own messages still wait. That makes room for the next list. With the last, the group goes on.
**So the way out is `group release`, and leaves no gap.** It used to be a seek, which forgot the parked sub-keys and delivered their later messages without their dead letters.

**Still open:** the group waits until an operator releases them. Some stop must remain. To forget a parked sub-key leaves a gap, and to keep every one leaves a cursor unbounded.

Releasing in the parents was rejected, since [a parent cannot know](release-after-a-merge.md) whether its child has its list.

## Cost

Past 12 MiB, a sub-key's error, and that of its later dead letters, reads "see its first dead letter".

## Test

`OversizedEntryTest.releasesLeadOutOfTwentyTwoWithNoGap` and `theGroupGoesOnToTheChildOfEighteen`. `…OfTwentyOne` is marked.
