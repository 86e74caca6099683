# isolation-pauses-the-slice

- Status: open
- Class: Delays
- Found by: a tester who attacked the fixes to groups, in the first session

## How it showed

After one message has failed briefly, other keys wait for its slice's slowest call.

One merchant's calls took 8 s, and another's orders then waited 8 s.

## Cause

The slice is recalled to isolate the message, and cannot change hands during a call. While its calls are unusually slow it reads on (`HeldSlice.isDrainDeferred`), but that only puts the pause off: until such calls are the usual ones, or for `handlerTimeout`. It then begins no call until the last has ended. So any recall of such a slice pauses it for one call.

In a simulated run of the test's load, other keys waited from 17 s to 25 s, and the failed message was not retried until then.

## Fix

None yet. Recalling later would spare only brief failures. To remove the pause, a worker must keep its calls under way across a reslice that leaves it the rest of the slice. That changes the rule that keeps a sub-key in one call, and has not been tried.

## Cost

None yet.

## Test

`IsolationPauseIT`.
