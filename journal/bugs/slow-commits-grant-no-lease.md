# slow-commits-grant-no-lease

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

While commits take half a second, nothing is delivered.

Trigger: each commit of a log takes over half a second, as when the disks of two of its replicas are slow.

## Cause

A lease may answer only a status that came before the committed entry was proposed, and `Member.heardBy` remembers only the last two. A worker sends one every 250 ms, so both are too new, and `Flow.renew` grants no lease until a commit happens to be quick.

## Fix

None yet.

## Cost

None yet.

## Test

`SlowCommitLeaseTest`.
