# kafka-epoch-begins-unchecked

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After two deliveries time out, an idempotent Java Kafka producer has its next records stored twice, under different IDs, and is told that they are saved.

- **Promise:** 4, through [the Kafka port](../../docs/kafka.md#when-a-producer-is-stopped): a producer that may be repeating a record under a new epoch is stopped. It is a hole in the fix of [kafka-delivery-timeout-repeats](kafka-delivery-timeout-repeats.md).
- **Trigger:** Java 4.4.0, with `delivery.timeout.ms=45000` and otherwise its defaults, sends payments at 0, 4, 12 and 25 s. The port's answers are lost for 50 s.
- **Effect:** the first two time out. The third and fourth succeed, and each is stored twice. The producer goes on.
- **Control:** the loss lasts 46 s, so only the first times out. The producer is fenced, and nothing is stored twice.
- It first showed under random faults, in 3 of 986 Java producers with short timeouts, and in none of 148 on librdkafka 2.0.2.
- It also shows on a5a6928b, which has no such check at all.

## Cause

At the first timeout the client begins epoch 1, and renumbers its three batches in doubt from 0. The one that now has sequence 0 expires before it is sent, and the client retries the others in the same epoch.
`TopicWriter.enqueue` sets `mayBeRenumbered` only if `batch.sequence() == 0`. `SequenceCheck.begin` lets a new connection start in the middle of an epoch, so `checkEpoch` never runs.
A check of such a batch must ask whether the highest stored number is of an earlier *epoch*, and not merely below the batch.

## Fix

A connection checks the first batch that it takes of any epoch after the first, whatever its sequence. The producer is stopped if the highest stored number is of an earlier epoch, and in doubt.

## Cost

Once a producer has begun a second epoch, each of its reconnections asks every log, and waits for one that has no leader.

## Test

`SequencesIT.soItIsIfItsFirstBatchWasGivenUp`, and [its script](../../testing/repro/gateways/kafka-epoch-begins-unchecked).
