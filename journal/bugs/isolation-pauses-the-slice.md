# isolation-pauses-the-slice

- Status: open
- Class: Delays
- Found by: a tester who attacked the fixes to groups, in the first session

## How it showed

After one message has failed briefly, other keys wait for its slice's slowest call.

One merchant's calls took 8 s, and another's orders then waited 8 s.

## Cause

Not confirmed. The slice is recalled to isolate the message, and probably reads nothing while it drains, since `HeldSlice.isDrainDeferred` does not hold.

## Fix

None yet.

## Cost

None yet.

## Test

`IsolationPauseIT`.
