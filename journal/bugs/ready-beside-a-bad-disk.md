# ready-beside-a-bad-disk

- Status: fixed
- Class: Stops
- Found by: a tester of fb4bf858 (a model)

## How it showed

With one node's disk full or hung, all three passed `/ready`. Kubernetes could then evict another, which stopped writes.

## Cause

`/ready` asked only whether the replicas had caught up. `can-stop` also asks about disks, but a drain never runs it.

## Fix

`/ready` also fails while the disk is full, a sync is a second late, or a replica reports damage.

## Cost

A balancer that routes by `/ready` would drop a full node, whose groups still need it. The changelog says to use `/health`.
A follower that lags on a sound disk, or that cannot reach the other follower, still passes. Only `can-stop` sees those.

## Test

`DependableNodeTest`, and [its script](../../testing/repro/standbys/ready-beside-a-bad-disk).
