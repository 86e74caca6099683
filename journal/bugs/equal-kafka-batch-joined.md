# equal-kafka-batch-joined

- Status: fixed
- Class: Loss
- Found by: an independent review

## How it showed

A stock Java producer had no idempotence and no retries, and its records brought their own timestamps. A batch waited for a quota, was [answered early](kafka-batch-over-quota.md), and failed in the client. Another was acknowledged.
Then the producer sent the first records again. They were acknowledged, but nothing was stored behind the second batch.

## Cause

The port waited for the first batch's retry for as long as the connection lived. Without sequences it knows a retry only by its count and its checksum, so it took the new batch for that.

## Fix

Once a later batch of the topic is acknowledged, the port stops waiting for earlier retries that have no sequence. One that still comes is stored again, as any retry without idempotence may be.

## Test

`KafkaQuotaIT.anEqualBatchBehindAnAcknowledgedOneIsNoRetry`, with `-Dbraid.slow=true`. It fails without the fix.
