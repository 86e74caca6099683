# deploy-stalls-behind-a-large-order

- Status: fixed
- Class: Delays
- Found by: a tester (a model)

## How it showed

One worker kept up with 200 merchants, while one order had a minute of messages queued. A new worker started, and the old one was closed.
The merchants waited 33 s, `close()` took 30 s, and about 390 of their finished messages were handled again.

## Cause

A draining slice reads nothing new, but finished all that it had read, which was the order's whole queue. `handlerTimeout` ended that.
The return did say how far the other sub-keys had come. But that helps only a successor whose range lacks the order, and a plain move has one successor.

## Fix

A drain ends once only a few sub-keys are left, and the oldest has a long queue (`HeldSlice.leaveLongQueues`). The return names each, and the leader gives each a slice of its own, at its own offset (`Remainder`).
The rest start where the worker stopped reading. A slice is still returned only when it is in no call. See [large orders](../large-orders.md).

## Cost

Each such order adds up to two slices until it is done. It needs format 6 and a new worker.
A drain still waits, as before, while over 16 of its sub-keys have messages left, or if its lane had 16 isolated slices when it was granted. A lane of over 8 slices allows fewer.
Another sub-key with exactly the order's position is repeated from the order's offset.

## Test

`LargeOrderTest`, and [its script](../../testing/repro/reports/deploy-stalls-behind-a-large-order.sh).
