# large-sends-cut-each-other-off

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Stop. **Promises:** D15, A6.
- **Trigger:** no fault, and default options. 400 producers each send one message of 1 MB to one leader, each at 2 Mbit/s. A message needs 4 s.
- **Effect:** 138 and 235 of 400 fail at the deadline of 60 s, and 334 at 4 Mbit/s. The links carry 4 to 12 GB, on 10,000 to 41,000 connections.
- **Runs:** 2 of 2; and 1 of 2 at 4 Mbit/s. With about 133 producers for each node, all were saved.
- **Control:** 50 send at a time. All 400 are saved, with 442 MB carried.
- **Cause:** `SlowClients.java:72-75`. Past 64 MiB of half-sent requests it closes connections that are still moving. They come back at once, and evict the rest before those can finish. It is what the fix of large-message-on-a-slow-link left: that test's 120 producers stay under the bound if spread over three nodes.

## Fix

Three quarters of the room is reserved for the requests that came first, and those are cut off only if they stall. So some always finish.

To stop reading the rest was not tried: a few dozen slow senders could then keep out every large request, however fast.

## Cost

Latecomers are still cut off, and send again: in one run of the script, the links carried 968 MB for 400.

## Test

`SlowClientsTest`, and [its script](../../testing/repro/writes/large-sends-cut-each-other-off.sh).
