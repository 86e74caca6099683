# send-beside-a-resend

- Status: fixed
- Class: Stops
- Found by: a tester of round three, attacking the fix of retry-after-unknown

## How it showed

One thread went on sending through an outage, with the retry of the Javadoc. Afterwards all its orders were paused for ever.

## Cause

A send that came while its sub-key's failures were being reported was refused, and so was its resend, which ended the chain of retries.

## Fix

`send`, and a `resend` that is out of turn, are [held](send-in-a-callback.md) until that sub-key's callbacks have run.

## Cost

A send that is refused for a full buffer must still be resent by its caller.

## Test

`SendBesideAResendIT`.
