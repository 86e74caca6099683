# busy-program-starves-its-producer

- Status: open
- Class: Stops
- Found by: a tester (a model)
- Summary: In a Python program that keeps the interpreter's lock for 3 s between sends, the producer never gets a stream, and its sends fail at their deadline on a healthy cluster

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

None was built. It needs both sides: a gateway that waits longer for `open` while pings come, and a client that discounts its own lateness. No send is wrongly confirmed.

## Test

[Its script](../../testing/repro/gateways/busy-program-starves-its-producer).
