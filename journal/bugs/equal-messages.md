# equal-messages

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

After a failed send, a new message with the same contents passes for its retry, and hides a gap.

Trigger: a send fails in an outage, the application does not retry it, and a later message of that sub-key has the same contents, as two instalments of one amount do. Effect: the second instalment is acknowledged, the sub-key is no longer paused, and the order is closed with one instalment missing. Nobody called `Producer.resume`.

## Cause

`PausedSubKeys.awaits` knows a retry only by its fingerprint, so `BufferedProducer.send` takes the new message for the failed one. The guarantees admit it.

## Fix

None yet.

## Cost

None yet.

## Test

`EqualMessagesIT`.
