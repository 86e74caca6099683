# hung-disk-repair

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A new replica on a hung disk is never placed elsewhere, and then stops the log.

## Cause

A node's disk hangs, as a network volume can, while its loop and its heartbeats go on. It stays up, so the controller gives it a new replica.

That replica never leaves RECOVERING, and `Replica.stalledNanos` is 0 in that state, so it is never reported as stalled and never placed elsewhere. Its leader has made it a learner, and it answers no inquiry while it recovers. So each voter that restarts waits for it, and the second stops the log, though all three voters are running and intact.

## Fix

None yet.

## Cost

None yet.

## Test

`HungDiskRepairTest`.
