# callback-across-threads

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A send in a callback blocks a client thread.

## Cause

One producer's callback sends to another, whose buffer is full. `Producer.send` promises that a send made in a callback does not wait for room.

`BufferedProducer.await` refuses to wait only on its own loop. With `threads(2)` the callback runs on the other, which then stands still for up to `maxBlock`, with every producer and worker on it. Two producers that do this to each other cannot make room at all.

## Fix

None yet.

## Cost

None yet.

## Test

`CallbackAcrossThreadsTest`.
