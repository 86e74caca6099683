# closing-topic-waits-for-the-controller

- Status: open
- Class: Stops
- Found by: the author of the guarded delete (a model), by reading it
- Summary: If the controller loses its majority in the middle of a delete without `--force`, that topic's writes wait until it is back
- Fix: argued

## How it showed

If the controller loses its majority in the middle of a delete without `--force`, that topic's writes wait until it is back.

The promise is that no write waits for the controller. The fix of [delete-check-races](delete-check-races.md) caused this. A failover of the controller's leader does not show it. A log that is cut off from the controller just then waits in the same way.

## Cause

The delete is a two-phase commit: see [the decision](../commands.md).

## Fix

None is safe. Take a log that has answered "nothing is unread", and then hears no more. In one run its answer was lost, and the topic lives. In another the delete has committed, and the operator has been told that nothing was dropped.
The log sees the same in both. To acknowledge a write is required in the first, and a loss in the second. A further round only moves that moment.

| Option | Why not |
| --- | --- |
| The answer is a lease, and the log reopens when it ends | A proposal has no deadline: a later leader of the controller may commit it |
| A write after the lease brings the topic back | The delete was confirmed, and its groups, its other lanes and its name are gone |
| A deposed leader that never proposed the delete tells the logs to reopen | Not built. It helps only while that node lives and reaches them, and each log would have to commit which leader it had answered |
| Refuse the writes at once | They would be no more saved than now |

The old bug lost messages, so its fix stays. Only a topic that an operator is deleting waits, and only once every log has said that it is wholly read.

## Test

`GuardedDeleteTest.aClosingTopicTakesWritesWithoutTheController`.
