# needless-relief

- Status: open
- Class: Delays
- Found by: running `ReliefTest` on other seeds

## How it showed

With the controller down and every disk slow, a lane was split to relieve its log, though the children's log was no quicker. That is two seeds of five. It costs a seal, and breaks no promise by itself.

## Cause

Not traced. A log answered the reservation as much quicker (`LoadShedder.isQuicker`). Within half a second of the seal it was trying to shed those children itself.

## Fix

None was tried.

## Cost

None yet.

## Test

`ReliefTest.aSplitForReliefIsCalledOffIfEveryLogThatAnswersIsLate`, marked on seed 2.
