# busy-program-starves-its-producer

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

In a Python program that keeps the interpreter's lock for 3 s between sends, the producer never gets a stream, and its sends fail at their deadline on a healthy cluster.

- **Promises:** P6, G5.3. python.md lets a handler, and so any producer in its process, keep that lock.
- **Trigger:** one send after each native call of 3 s, with default options. There is no fault.
- **Effect:** in 3 of 3 programs every send failed, as with `DEADLINE_EXCEEDED: no receipt in 60 s, after ... open did not come in time`. With calls of 1 s, sends waited 16 s.
- **Control:** those calls release the lock. No send took over 0.1 s.
- It also shows on a5a6928b.

## Cause

Opening a stream takes many turns of Python threads, and each waits for the lock. The gateway allows 5 s for `open` (`ProduceStream.onTick`), and `_sender._Stream.on_tick` counts the time for which it was blocked as the gateway's silence. Each gives the stream up, and the next starts from nothing.
It is the producer's side of [short-native-calls-lose-the-stream](short-native-calls-lose-the-stream.md).

## Fix

`send` leaves the lock to the producer's threads when their ticks show that they have been starved: it waits for its receipts, for half as long as they waited, and 1 s at most. In `braid.aio`, `drain` does so. The client also discounts that time from the gateway's silence.

Longer timeouts on both sides were the first plan, and were not built. Sends waited 16 s with calls of 1 s, so with calls of 3 s even a stream that was never given up would have opened close to the deadline.

## Cost

On a healthy cluster that wait is one commit. In an outage, such a program loses up to a third of its time.
A program that keeps the lock for a whole deadline, and never calls its producer, still has its sends fail.

## Test

`test_a_program_that_keeps_the_lock_between_sends_has_them_saved`, in `clients/test`. In [its script](../../testing/repro/gateways/busy-program-starves-its-producer) none of 72 sends failed, and each took under 0.1 s.
