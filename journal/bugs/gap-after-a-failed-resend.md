# gap-after-a-failed-resend

- Status: fixed
- Class: Wrong answers
- Found by: following a lead, and later reproduced

## How it showed

An `OutOfMemoryError` in `resend` left the message unsent and its sub-key unpaused, so the next message was stored after a gap.

## Cause

`resend` unpaused the sub-key and then allocated. Only an error in its last step stopped the producer.

## Fix

Any error between unpausing and handing the message over stops the producer, as one in its tasks does.

## Cost

None.

## Test

`FailedSendsOrderTest.nothingFollowsAResendThatAnErrorHasStruck`.
