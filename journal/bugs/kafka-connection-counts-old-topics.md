# kafka-connection-counts-old-topics

- Status: fixed
- Class: Stops
- Found by: a model, in a review of the limits

## How it showed

A Kafka producer that lives long, and writes to a topic for each day or tenant, got `POLICY_VIOLATION` for its 257th topic, however long ago it had used the others.

## Cause

A connection kept the writer and the lookup of every topic until it closed.

## Fix

At the limit it drops the writer that has been idle longest. One that is writing, or whose client owes a retry or has had a rejection, is kept. A lookup's limit is that of one request.

## Cost

A topic that comes back begins as on a new connection: one more retry, and a new epoch may [stop the producer](../../docs/kafka.md#when-a-producer-is-stopped).

## Test

`ManyTopicsIT`.
