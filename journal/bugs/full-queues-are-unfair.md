# full-queues-are-unfair

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e, as part of [unfair-relays](unfair-relays.md)

## How it showed

Once one principal has 32 MiB of requests waiting on a node, other principals' requests wait behind its further ones.

## Cause

A principal's socket is paused only after it has been read, and hundreds may be ready at once. When `PrincipalQueues` is full, `LoopInbox` stops sorting frames into it, whoever they are from.

## Fix

A principal's queue holds its sockets that are ready, and not their frames. The loop reads a socket only in its principal's turn, so a flood waits in the kernel, and there is no queue to fill ([more](../loop-sockets.md)).

The first fix had the I/O threads ask before each read whether the principal had room. At first that left out other principals' frames on their way to the loop, so 64 that flooded a stalled loop still filled the queues, and a request waited for 1,458 of theirs.

## Cost

None that we know of.

## Test

`FullQueuesTest`; `TlsNetworkTest.aPrincipalsFlood…`, for sockets that wait in the middle of a TLS record.
