# full-queues-are-unfair

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e, as part of [unfair-relays](unfair-relays.md)

## How it showed

Once one principal has 32 MiB of requests waiting on a node, other principals' requests wait behind its further ones.

## Cause

A principal's socket is paused only after it has been read, and hundreds may be ready at once. When `PrincipalQueues` is full, `LoopInbox` stops sorting frames into it, whoever they are from.

## Fix

The I/O threads ask before each read whether the socket's principal has room (`ReadGate`, after d4f5477). A frame counts against its principal from the time that it is read. A principal has no room with 4 MiB waiting, or half of what the queues have free, so one that holds little is always read. Its sockets are then resumed in turn (`WaitingSockets`).

At first, what was free left out other principals' frames on their way to the loop. So 64 that flooded a stalled loop still filled the queues, and a request waited for 1,458 of theirs. Those frames now count, and it waits for 5.
A principal that holds nothing is read even then, so a request may wait for one read, or the end of one frame, of each other principal. That is its fair turn.

## Cost

With credentials, four atomic additions for each request. Not timed. If a client closes a socket that is waiting, its unread requests are dropped, as if the network had lost them.

## Test

`FullQueuesTest`; `TlsNetworkTest.aPrincipalsFlood…`, for sockets that wait in the middle of a TLS record.
