# send-in-a-callback

- Status: open
- Class: Stops
- Found by: a tester who attacked the fix of [send-beside-a-resend](send-beside-a-resend.md)

## How it showed

After an outage, sends that are made in another producer's callback leave their sub-keys paused, despite the retry in the Javadoc.

All 10 orders stayed paused. And if the sender holds a lock that the retry takes, a send blocks the loop for 10 s. Each failure is reported, and nothing is lost or reordered.

## Cause

A send waits while its sub-key's failures are being reported, but no callback may wait. So it is refused, and its resend is out of turn.

## Fix

None yet. Left to try: hold such a send without waiting, and admit or fail it once the report is over.

## Cost

None yet.

## Test

`SendInACallbackIT`.
