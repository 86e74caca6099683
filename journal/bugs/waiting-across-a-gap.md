# waiting-across-a-gap

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the clients

## How it showed

With a full buffer, an order's first event failed, and its callback called `resume`. The second had been passed to `send` up to 5 s before, by another thread.
It was stored after the gap, in 3 runs of 3. With room in the buffer it failed, as it should.

## Cause

A send that waits for room has no ID yet, and was in no list. So [the rule for held sends](held-across-a-gap.md) missed it: it woke after the `resume`, and found its sub-key unpaused.

## Fix

`WaitingSends` notes the sub-keys of those sends. If one is resumed while it is paused, its waiting sends throw "not written" when their wait ends. They can be resent.

## Cost

Such a send needs a `resend` or a `resume` of its own. A send that finds room pays nothing.

## Test

`WaitingSendTest`, and the tester's script in `WaitingAcrossAGapIT`.
