# isolation-pauses-the-slice

- Status: open
- Class: Delays
- Found by: a tester who attacked the fixes to groups
- Summary: When a message keeps failing, other keys wait once for its slice's slowest call
- Fix: tried

## How it showed

After one message had failed briefly, other keys waited for its slice's slowest call. One merchant's calls took 8 s, and another's orders then waited 8 s.

## Cause

The slice is recalled to isolate the message, and cannot change hands during a call. While its calls are unusually slow it reads on (`HeldSlice.isDrainDeferred`), but that only puts the pause off: until those that began before the recall have ended. It then begins no call until the last has ended. The failed message was not retried meanwhile.

## Fix

For brief failures. While a recalled slice waits for other calls, it goes on retrying its oldest message. If that succeeds, the leader cancels the recall by assigning the same grant again (`Failures.onProgress`). The slice has never left its worker, so the rule that keeps a sub-key in one call is untouched.

**Still open:** a message that goes on failing must be isolated, and that still pauses the slice for one call, as does any other recall. To remove the pause, a worker must keep its calls under way across a reslice.
That was thought through, and not built. The successors would have to be bound to that worker in the log, or a new leader could give them to another during those calls; and the worker would have to skip all that had overtaken them. A mistake there repeats or reorders messages, which is worse than the pause.

**Tried, and undone:** a recalled slice reads on until it happens to be out of every call. The marked case then passes, but only because the slice is never returned: after 45 s the message was still not isolated. So it could never change workers or be parked, which is a stop.

**Thought through, and not built:** a recalled slice goes on with the keys that have no slow call. Its successor would then repeat all of those messages, unless the worker remembered each offset that it had handled.

## Cost

A recall may last one retry longer. An `Assign` now cancels a `Revoke`; a worker that ignores that returns the slice, as before.

## Test

`IsolationPauseIT`, and `IsolationPauseTest`, whose case of a lasting failure is marked.
