# producer-born-in-a-close-hangs

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Stop. **Promises:** D5, J4, J6.
- **Trigger:** a relay makes a named producer for each batch, as in the guide. Another thread calls `Braid.close()` while a second producer has sends to flush.
- **Effect:** `close` returns, and the relay stays in `flush()`, past its deadline. 968 and 737 sends were never answered.
- **Runs:** 2 of 2, in 21 rounds of 30.
- **Control:** the relay ends first. It hangs in 0 of 10.
- **Cause:** `Braid.java:264-273` closes a copy of the set of producers, and then ends the threads. Nothing refuses or fails a producer that was made meanwhile.

## Fix

Once `close` has reached the producers, making another throws `IllegalStateException`.

A producer also left the client's list before it had queued its last tasks. A second `close` could then end the threads under it, which fits one failure of `ClosingClientIT` with "event executor terminated". `ClosingProducersTest` gets that error without the fix. It now leaves last.

## Cost

None.

## Test

`ClosingProducersTest`, and [its script](../../testing/repro/writes/producer-born-in-a-close-hangs.sh).
