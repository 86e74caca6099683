# large-order-holds-up-other-merchants

- Status: fixed
- Class: Delays
- Found by: a tester (a model)

## How it showed

Four workers, with 16 calls of 200 ms each, were 6% busy. One merchant sent one order of 400 messages.
The lane's 200 other merchants waited up to 82 s if the lane split, and 31 s if it did not. With one worker they waited under a second.

## Cause

A message's cost is divided by the worker's concurrency, which one sub-key cannot use. And a slice's backlog was what its worker had yet to consume, though a worker consumes a sub-key's queue at once.
So the order looked like a flood that more lanes would help, with no backlog. The lane was sealed, and every child waited for the order.

With no split, the slice was recalled to be cut, and [its drain waited for the order](deploy-stalls-behind-a-large-order.md).

## Fix

A worker reports its concurrency, and the queue behind its oldest message. A lane is not split for its workers' sake while its own sample shows such a queue forming (`SplitPolicy.queueNanos`), or a worker reports one (`SerialWork`).
A reported queue also holds off merges, and the rejoining of its slice. See [large orders](../large-orders.md).

## Cost

A sale that begins behind a large order stays in its lane, as slices, until that order is done. It needs format 6 and new workers.
A lane that its broker must split or shed is still sealed, and its keys then wait for the order. So do they if the workers make one call at a time, as they would in an unsplit lane with one such worker.

## Test

`LargeOrderTest`, and [its script](../../testing/repro/reports/large-order-holds-up-other-merchants.sh).
