# kafka-stops-after-a-rejection

- Status: open
- Class: Stops
- Found by: `ClientTrustIT`

## How it showed

A librdkafka producer may end with a fatal error if a record is rejected in its connection's first 2 s, with other batches behind it.

It reports a "rewound sequence number".

## Cause

The fix of [rejection-renumbers-another-topic](rejection-renumbers-another-topic.md) answers "retry" for those 2 s, and only then rejects. By reading, librdkafka cannot take that change of answer.

## Fix

There is no wait once the connection has taken a topic's first batch. That leaves a producer whose very first record is rejected, and one that has just reconnected.
The old bug stored payments twice, so its fix stays. Holding the rejection back, in place of "retry", has not been tried.

## Test

`ClientTrustIT.aBatchIsRejectedWithFourBehindIt`, with no sound record first.
