# deadline-behind-a-resend

- Status: fixed
- Class: Delays
- Found by: a tester of round three, attacking the fix of retry-after-unknown

## How it showed

A send failed after 11 s, with a deadline of 6, because another sub-key's send had been resent meanwhile.

## Cause

An outbox went by the deadline of its first send. A kept send that is resent stays first, with the newest deadline.

## Fix

While it has kept sends, it looks at each of them, and at the first that follows.

## Cost

None.

## Test

`DeadlineBehindAResendIT`.
