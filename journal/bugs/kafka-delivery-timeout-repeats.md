# kafka-delivery-timeout-repeats

- Status: fixed
- Class: Wrong answers
- Found by: the check's timetable `kafka`, on 9e969975

## How it showed

On a machine with a load of about 200 on 32 cores, Kafka's idempotent Java producer fell 120 s behind, which is its default `delivery.timeout.ms`. It had 116 records stored twice, under different IDs. Nothing was lost.

## Cause

The record that was followed was stored, and then stored again under the producer's next epoch, 1.8 s later. Its send ended with a delivery timeout, for a batch of 116.
That fits what [renumbered-behind-a-timeout](renumbered-behind-a-timeout.md#what-is-left) left: after one delivery has timed out, the client renumbers batches that are in doubt.

## Fix

This was first given up, since renumbered records look new. But they come under a higher epoch. Unless a connection has answered every batch that its client can have out, it now asks the logs for the producer's highest number before it takes an epoch's first batch.
If that number is of an earlier epoch, and this connection has not acknowledged it, the client gets an error that is fatal for it.

Comparing contents would stop fewer producers. It was not built: it would read 10 minutes of every lane, and again at each reconnection early in an epoch.

## Cost

A producer may stop though it would have repeated nothing: after any delivery timeout, or if it reconnects between a rejection and its next send. The question needs every log to have a leader. An application's own resend is still a second copy.

## Test

`SequencesIT.aNewEpochIsRefusedWhileAStoredBatchIsUnanswered`, and [a script](../trials/delivery-timeout/run). In one run of that each, Java 4.4.0 and librdkafka 2.0.2 were stopped, with no second copy. Java had 36 before. librdkafka had none, and went on.
The other trusted versions have not been run since.
