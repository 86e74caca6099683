# needless-unknown-at-a-split

- Status: open
- Class: Delays
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

In a log whose time is ahead, a new producer's first sends fail as "unknown" if they meet a split.

## Cause

Their stamps are too old for that log. One paced redirect answers all of a producer's sends, but clears the doubt of only the last.

## Fix

None yet. In the refused work, a refusal clears the doubt of every send up to the one that it names (`Outbox.markNotWritten`).

## Cost

None yet.

## Test

`WrongClocksTest.aSplitOfALaneWhoseTimeIsAhead`.
