# held-across-a-gap

- Status: fixed
- Class: Wrong answers
- Found by: `testing/audit/run`, on starved cores

## How it showed

`NO_GAPS` broke for 7 messages of 300,000. Each `send` had returned up to 44 ms before the application heard that earlier sends of its sub-key had failed. Their callbacks called `resume`, and the message was stored after the gap, where it should have failed with them.

## Cause

A send that comes while failures are being reported [is held](send-in-a-callback.md), and was admitted if no failure was left ahead of it, whether those had been resent or given up.

## Fix

If a sub-key is resumed while any of its sends is held, the held sends fail as "not written". They can be resent.
So only a `send` that returns after the `resume` can follow its gap, just as when no callback is running.

The first fix failed them only if one had come before every failure's future was complete. A send between that and the callback still followed the gap.
The producer cannot see when a callback begins, so that condition is gone.
A send that waits for room [was missed too](waiting-across-a-gap.md).

## Cost

Such a send fails, and needs a `resend` or a `resume` of its own. So does another thread's send during the callback that resumes.

## Test

`FailedSendsOrderTest`: `aSendFromBeforeAFailureIsReportedNeverFollowsItsGap` and `aSendFromJustBeforeACallbackNeverFollowsItsGap`.

`testing/audit/run` was run again with the first fix, and 162,000 of its 626,000 sends failed. A search of that history found no such message, where the same search of the first found all 7. The audit's own checker did not finish on it in the time that we had.
