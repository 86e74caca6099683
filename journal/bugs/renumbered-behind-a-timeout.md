# renumbered-behind-a-timeout

- Status: fixed
- Class: Wrong answers
- Found by: reading, and then a comparison with Kafka

## How it showed

An idempotent producer sent 1,200 records with a delivery timeout of 2 s, and its answers were dropped five times for 2.2 s. [The script](../trials/delivery-timeout/run) ran once for each cell, on one node.

| second copies | Kafka 4.4.0 | Braid, before | Braid, after |
| --- | ---: | ---: | ---: |
| Java 4.4.0 | 36 | 54 | 36 |
| Python, on librdkafka 2.0.2 | 0 | 0 | 0 |

Freezing the broker instead gave no second copy in any cell.

## Cause

Three batches are stored, and their answers are lost. The client retries the first on a new connection, gives up the second, and retries the third.
The port took that gap for a batch out of order, and said so. Kafka gives that error only for a batch that it has not stored, so the Java client renumbers it.

## Fix

Only a gap behind a batch that the connection has rejected is out of order. After any other, the port makes the client retry its oldest batch, as a new connection does, and goes on from there.

## What is left

A client may also renumber batches that are in doubt by its own decision, after one delivery has timed out. [Python producers once stored 41 second copies](../kafka-port.md#an-independent-test) with such a timeout.
Such a producer is [now stopped](kafka-delivery-timeout-repeats.md).

## Test

`SequencesIT.aStoredBatchKeepsItsSequenceWhenTheDeliveryOfAnEarlierOneTimesOut`, which fails without the fix.
