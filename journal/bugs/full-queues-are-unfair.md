# full-queues-are-unfair

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e, as part of [unfair-relays](unfair-relays.md)

## How it showed

Once one principal has 32 MiB of requests waiting on a node, other principals' requests wait behind its further ones.

## Cause

A principal's socket is paused only after it has been read, and hundreds may be ready at once. When `PrincipalQueues` is full, `LoopInbox` stops sorting frames into it, whoever they are from.

## Fix

None yet. It needs the I/O threads to ask, before each read, whether the socket's principal has room. d4f5477 has such a `ReadGate`.

## Cost

None yet.

## Test

`FullQueuesTest`.
