# hung-disk-repair

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A new replica on a hung disk is never placed elsewhere, and then stops the log.

## Cause

The new replica never left RECOVERING, in which state it counted as making progress, so it was never placed elsewhere. Its leader had already made it a learner, and it answers no inquiry while it recovers. So each voter that restarted waited for it, and the second stopped the log.

## Fix

Time spent recovering, or behind a sync that does not end, is no progress (`OwnProgress`), so the replica is placed elsewhere after 30 s; a voter too. And a leader adds a learner only once that has copied the log and taken an epoch, so until then no restart waits for it.

A disk that hangs in the moment between that and the promotion still holds up restarts until its replica is placed elsewhere, as any silent witness does ([restart-beside-an-outage](restart-beside-an-outage.md)).

## Cost

None.

## Test

`HungDiskRepairTest`.
