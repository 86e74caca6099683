# worker-through-a-rollback

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Two disks went back, and a worker was frozen until a waiting producer had refilled the lanes. The group handled 800 of 1,000 new messages, with a lag of 0 and no error, in two runs of two. That breaks B10 and N20.

## Cause

The worker kept its offset for a grant that was assigned again. The leader had just sent that far, so it believed the report. Grants' IDs were given again too.

## Fix

- Pages and reports carry [history stamps](../history-stamps.md). A worker drops a page of another history, and its leader takes the slice back.
- Grants skip ahead at random with each leader.
- A new leader sends a slice nothing until its worker has reported. That needs no format, and covers old clients unless a second leader takes over before they are heard.
- A node that has just restarted delivers nothing for a lease. The new test showed a lease of the lost history that still ran when its slice was given to another worker.

## Cost

Stamps need format 5 and a new client. Delivery waits one more round trip at a failover, and until a restarted leader's process is 2.2 s old.

## Test

`RolledBackClientsTest`; on real processes, [its script](../../testing/repro/suspects/worker-through-a-rollback).
