# equal-messages

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

After a failed send, a new message with the same contents passes for its retry, and hides a gap.

Trigger: a send fails in an outage, the application does not retry it, and a later message of that sub-key has the same contents, as two instalments of one amount do. Effect: the second instalment is acknowledged, the sub-key is no longer paused, and the order is closed with one instalment missing. Nobody called `Producer.resume`.

## Cause

`PausedSubKeys` knew a retry only by a fingerprint of its contents.

## Fix

Contents no longer count. Only `Producer.resend` retries, and it names the failed message; `send` always makes a new one, which a paused sub-key refuses.

## Cost

The API, as in [retry-after-unknown](retry-after-unknown.md).

## Test

`EqualMessagesIT`, `ResendTest.anEqualMessageIsAnotherPayment`.
