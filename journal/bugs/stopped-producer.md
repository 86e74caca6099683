# stopped-producer

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A producer that starts in an outage fails for ever, and the documented retry spins until its heap is full.

Trigger: a producer's first map does not come within its send deadline. That takes an outage as long as the deadline; or, with a deadline of 2 s or less, just one silent node of three.

## Cause

`ProducerCore.start` calls `stop` on any failed fetch, even a timeout, and nothing fetches again. `ProducerCore.send` then fails each send at once, with an error that looks retryable. So the retry that `Producer` recommends spins on the shared loop, and each turn adds two futures to a chain that is never freed.

## Fix

None yet.

## Cost

None yet.

## Test

`StartingProducerIT`, `StoppedProducerTest`; `check/run requests`.
