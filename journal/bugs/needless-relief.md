# needless-relief

- Status: fixed
- Class: Delays
- Found by: running `ReliefTest` on other seeds

## How it showed

With the controller down and every disk slow, a lane was split to relieve its log, though the children's log was no quicker. That is two seeds of five. It costs a seal, and breaks no promise by itself.

## Cause

One log had saved no send yet. It answered with a delay of 0, which means unknown, and was taken for the quickest.

## Fix

Such a log now answers by how long it took to commit the reservation itself.

## Cost

One slow sync keeps an idle log out of one split for relief.

## Test

`ReliefTest.aSplitForReliefIsCalledOffIfEveryLogThatAnswersIsLate`, seed 2.
