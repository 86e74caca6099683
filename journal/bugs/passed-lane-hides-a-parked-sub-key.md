# passed-lane-hides-a-parked-sub-key

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Two lanes merged while a group was behind in one and stuck in the other. After `group pass` and `group dead-letter`, no lane listed the sub-key, and `release` denied that it was parked.

## Cause

The passed parent stops listing it once a child may have it. The child asked about its holds only after all its parents were finished.

## Fix

The child commits a passed parent's holds at once, and asks about them while it waits for the others.

## Cost

One more commit. While the child's log is down, no lane lists the sub-key.

## Test

`PassTest.oneThatIsDeadLetteredCanBeReleasedWhileAnotherParentIsUnfinished`.
