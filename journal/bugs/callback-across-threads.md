# callback-across-threads

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A send in a callback blocks a client thread.

## Cause

One producer's callback sends to another, whose buffer is full. `Producer.send` promises that a send made in a callback does not wait for room.

`BufferedProducer.await` refuses to wait only on its own loop. With `threads(2)` the callback runs on the other, which then stands still for up to `maxBlock`, with every producer and worker on it. Two producers that do this to each other cannot make room at all.

## Fix

No call waits on any client thread, whichever producer or `Braid` it belongs to: `send` and `resend` are refused if there is no room, `flush`, `close` and an admin's operations throw, and `stats` uses its last count of connections.

## Cost

API: a callback that flushed a producer of another thread now throws, as it always did with one thread.

## Test

`CallbackAcrossThreadsTest`.
