# slow-ramp-unseen

- Status: fixed
- Class: Delays
- Found by: tracing a test that passed only on some seeds

## How it showed

`SplittingTest.severalSalesAtOnceAllSplit` failed on 13 seeds of 20: other keys waited up to 74 ms while two keys in their lane rose together.

## Cause

No key stood out, so slices had to carry the lane, and those are cut by its rate. That was the mean of the last second, unless the last quarter had 400 messages. A lane of slow workers is full long before it has so many.

## Fix

The threshold is gone. The last quarter of a second always counts, less two standard deviations. That test now passes on all 20 seeds, within 26 ms.

Splitting off any key with a third of the lane was tried first, and did not help.

## Cost

A sudden rate just above 1,600 a second is at first put a tenth lower.

## Test

`NoticingTest.aRampOfSeveralKeysIsSlicedBeforeItQueues`.
