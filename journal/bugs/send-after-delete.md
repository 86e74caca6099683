# send-after-delete

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A log that has not heard of an answered delete acknowledges sends, and drops them.

## Cause

The controller answered a delete as soon as it had committed it, but each log adopts the directory in its own time.

## Fix

The delete takes effect at once, as before, but it is answered only once every log has committed it. Until then each attempt fails as unavailable, and names the log.
It waits for all logs, since any may hold a child of a seal that the directory never heard of.
The only other fix is for a log to refuse writes while it cannot hear the controller, which would put the controller on every message's path.

## Cost

Availability: while any log has no leader or is cut off from the controller, a delete frees space in the others but fails as unavailable. A healthy one takes a commit longer. No change of format or protocol.

## Test

`DeletedTopicTest.noSendIsAcknowledgedAfterADeleteHasBeenAnswered`.
