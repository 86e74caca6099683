# stopped-producer

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A producer that starts in an outage fails for ever, and the documented retry spins until its heap is full.

Trigger: a producer's first map does not come within its send deadline. That takes an outage as long as the deadline; or, with a deadline of 2 s or less, just one silent node of three.

## Cause

`ProducerCore.start` stopped the producer on any failed fetch, even a timeout. Each send then failed at once, with an error that looked retryable, so the recommended retry spun on the shared loop.

## Fix

A fetch that times out is begun again, for as long as the producer is open (`FirstMap`), and the sends that wait for it fail at their own deadlines. Any other failure stops the producer.
A stopped producer's failures, and those for a deleted topic or a denied right, are not retriable, so the documented retry ends. `ready()` also ends when the producer is closed.

## Cost

None.

## Test

`StartingProducerIT`, `StoppedProducerTest`; `testing/check/run requests`.
