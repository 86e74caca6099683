# big-buffer-closes-its-own-connection

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Stop. **Promises:** D15, A6.
- **Trigger:** no fault. A producer with `bufferBytes` of 512 MiB sends 400 messages of 1 MB to 600 lanes, over 1 Gbit/s.
- **Effect:** 374 and 400 of 400 fail at the deadline, with "lost the connection", after 22,112 and 10,195 resends.
- **Runs:** 2 of 2.
- **Control:** the default buffer. All are saved in 5 s.
- **Cause:** `NettyConnection.java:131` closes the client's own connection once 64 MiB is queued, and it then reads no acknowledgement (`:219`). Windows are for each lane (`Outbox.java:203`), so the probes of over 64 lanes overflow the next connection too.

## Fix

Sends wait in their outboxes while their connection has 32 MiB queued.

## Cost

None below that.

## Test

`ProducerLinksTest.aBigBufferWaitsForRoomInItsConnection`, and [its script](../../testing/repro/writes/big-buffer-closes-its-own-connection.sh).
