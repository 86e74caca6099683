# kafka-stops-after-a-rejection

- Status: fixed
- Class: Stops
- Found by: `ClientTrustIT`

## How it showed

A librdkafka producer may end with a fatal error if a record is rejected in its connection's first 2 s, with other batches behind it.

It reports a "rewound sequence number".

## Cause

The fix of [rejection-renumbers-another-topic](rejection-renumbers-another-topic.md) answers "retry" for those 2 s, and only then rejects.

## Fix

librdkafka counts a batch that has timed out as possibly stored, and moves its next expected sequence past it. "Out of order" for the batches behind a rejected one is then fatal.
It needs no such answer, since the rejection alone makes it renumber them. So it is told to retry those. A new epoch is [checked](kafka-delivery-timeout-repeats.md) as before.

## Cost

One of those batches' `retries`.

## Test

`SequencesIT.librdkafkaIsToldToRetryTheBatchesBehindARejection`, and `ClientTrustIT.aBatchIsRejectedWithFourBehindIt`.
