# send-in-a-callback

- Status: fixed
- Class: Stops
- Found by: a tester who attacked the fix of [send-beside-a-resend](send-beside-a-resend.md)

## How it showed

After an outage, sends that are made in another producer's callback leave their sub-keys paused, despite the retry in the Javadoc.

All 10 orders stayed paused. And if the sender holds a lock that the retry takes, a send blocks the loop for 10 s. Each failure is reported, and nothing is lost or reordered.

## Cause

A send waited while its sub-key's failures were being reported, but no callback may wait. So it was refused, and its resend was out of turn.

## Fix

No send waits for a report any more. It is held, without blocking its caller, until the callbacks have run (`FailureReport`). It is then admitted if they resent all that came before it ([not if they gave it up](held-across-a-gap.md)), and fails like any paused send otherwise. So is a `resend` that is out of turn.

## Cost

None. Such a refusal now comes through the future, and is not thrown.

## Test

`SendInACallbackIT`, `FailedSendsOrderTest`.
