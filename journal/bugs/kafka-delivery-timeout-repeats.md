# kafka-delivery-timeout-repeats

- Status: open
- Class: Wrong answers
- Found by: the check's timetable `kafka`, on 9e969975

## How it showed

On a machine with a load of about 200 on 32 cores, Kafka's idempotent Java producer fell 120 s behind, which is its default `delivery.timeout.ms`. It had 116 records stored twice, under different IDs. Nothing was lost.

## Cause

The record that was followed was stored, and then stored again under the producer's next epoch, 1.8 s later. Its send ended with a delivery timeout, for a batch of 116.
That fits what [renumbered-behind-a-timeout](renumbered-behind-a-timeout.md#what-is-left) left: after one delivery has timed out, the client renumbers batches that are in doubt.

## Why it is open

To a broker, those are new records with equal contents. Kafka stores them again too. A [named producer](../../docs/named-producers.md) does not have this fault.

## Test

Cannot be tested: by a test that a broker could pass. [A script](../trials/delivery-timeout/run) shows it on both Braid and Kafka.
