# kafka-out-of-retries

- Status: fixed
- Class: Stops
- Found by: a tester of the Kafka port

## How it showed

Kafka's Java producer had `retries=1`, and its gateway was frozen for 3 s. Every send of the next 90 s failed with "this connection is new: retry from the oldest batch".

## Cause

A new connection sends its first batches back, and waited for the lowest of them to come again. If that refusal used the batch's last retry, the client gave it up and kept its epoch. The connection then refused every later batch.

## Fix

A connection begins when the client goes back to any batch that was sent back, since it goes back to the oldest that it still has.

## Cost

None.

## Test

`SequencesIT.aClientThatRunsOutOfRetriesOnANewConnectionGoesOn`.
