# needless-unknown-at-a-split

- Status: fixed
- Class: Delays
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

In a log whose time is ahead, a new producer's first sends fail as "unknown" if they meet a split.

## Cause

Their stamps are too old for that log. One paced redirect answers all of a producer's sends, but clears the doubt of only the last.

## Fix

The redirect names the first of them that is not saved. That clears its doubt, and no later send can be stored without it.

## Cost

None.

## Test

`WrongClocksTest.aSplitOfALaneWhoseTimeIsAhead`.
