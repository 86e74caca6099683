# reserve-is-overdrawn

- Status: fixed
- Class: Stops
- Found by: the simulator, in 4,000 fresh seeds on d956c5a0

## How it showed

In one seed of 4,000, a node's free space fell further into its reserve than the promise allows.

The judge said `RESERVE: n3 has only 490939 bytes free`, and ended the run there.

## Cause

One follower was full, and so was left behind. The other then stopped answering. Until the leader noticed, it admitted messages by that one's room, and queued 1.5 MB of them. It could commit those only with the full follower, whose reserve was 2 MiB.

A log queues up to 12 MiB, so this takes a small `disk-reserve-bytes`, or a large `logs-per-node`.

## Fix

A leader queues no more than the room of its fullest voter, plus a share of that voter's reserve (`Leadership.mostQueuedBytes`). The shares of a node's replicas add up to a quarter of it, with at least 128 KiB each.

## Cost

None with the default settings, where a share is 21 MiB. Otherwise a log with a full voter pushes a burst back sooner.

## Test

`ReserveTest.aFullFollowerKeepsItsReserveWhenTheOtherIsLostInABurst`: without the fix, 7% of the reserve is left. Seed 91000877 of 212b07b6 showed it.
