# full-topic-fills-the-gateway

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** G1.8, D9.
- **Trigger:** one topic is at its `--quota`, and 60 Kafka producers with default settings go on sending to it.
- **Effect:** sends to **another topic** went unanswered for 30 s by the Kafka port, and 56 s by gRPC. A send by the native port was saved meanwhile. 2 of 2.
- **Control:** no quota. The longest wait was 2.7 s.
- **Cause:** each waiting connection holds 6 MiB of the principal's account. Then no request is read (`KafkaConnection.java:272,285`), and streams get `RESOURCE_EXHAUSTED` (`ServerStream.java:124`).

## Fix

A topic's records may hold twice what their account has free, in both ports together (`TopicShares`). A Kafka request must be read before its topic is known, so requests of over 32 KiB have one more such share.
If that share is full, a connection whose request has waited for 2 s, and that has nothing in flight, is closed. Its client sends the request again.

**Cost:** one topic can use two thirds of its principal's account, and not all of it.

## Test

`FullTopicIT`. In [its script](../../testing/repro/gateways/full-topic-fills-the-gateway) the longest wait of a payment is now 1.6 s.
