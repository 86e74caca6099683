# held-across-a-gap

- Status: fixed
- Class: Wrong answers
- Found by: `audit/run`, on starved cores, in the third session

## How it showed

`NO_GAPS` broke for 7 messages of 300,000. Each `send` had returned up to 44 ms before the application heard that earlier sends of its sub-key had failed. Their callbacks called `resume`, and the message was stored after the gap, where it should have failed with them.

## Cause

A send that comes while failures are being reported [is held](send-in-a-callback.md), and was admitted if no failure was left ahead of it, whether those had been resent or given up.

## Fix

If a send was held before every failure had been reported, and the sub-key is then resumed, the held sends fail as "not written". They can be resent.

A failure counts as reported once its future is complete. So a send in the instant between that and its callback may still follow the gap, as may one during the callback.

## Cost

Such a send fails, and needs a `resend` or a `resume` of its own.

## Test

`FailedSendsOrderTest.aSendFromBeforeAFailureIsReportedNeverFollowsItsGap`.

`audit/run` was run again with the fix, and 162,000 of its 626,000 sends failed. A search of that history found no such message, where the same search of the first found all 7. The audit's own checker did not finish on it in the time that we had.
