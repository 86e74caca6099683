# closing-topic-waits-for-the-controller

- Status: open
- Class: Stops
- Found by: the author of the guarded delete (a model), by reading it

## How it showed

If the controller loses its majority in the middle of a delete without `--force`, that topic's writes wait until it is back.

The promise is that no write waits for the controller. The fix of [delete-check-races](delete-check-races.md) caused this. A failover of the controller's leader does not show it. A log that is cut off from the controller just then waits in the same way.

## Cause

The delete is a two-phase commit: see [the decision](../commands.md).

## Fix

None is known. A log that reopened by itself could acknowledge a message that a committed delete then drops. The old bug lost messages, so its fix stays.

## Test

`GuardedDeleteTest.aClosingTopicTakesWritesWithoutTheController`.
