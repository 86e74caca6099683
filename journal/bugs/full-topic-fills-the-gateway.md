# full-topic-fills-the-gateway

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** G1.8, D9.
- **Trigger:** one topic is at its `--quota`, and 60 Kafka producers with default settings go on sending to it.
- **Effect:** sends to **another topic** went unanswered for 30 s by the Kafka port, and 56 s by gRPC. A send by the native port was saved meanwhile. 2 of 2.
- **Control:** no quota. The longest wait was 2.7 s.
- **Cause:** each waiting connection holds 6 MiB of the principal's account. Then no request is read (`KafkaConnection.java:272,285`), and streams get `RESOURCE_EXHAUSTED` (`ServerStream.java:124`).
- **Fix:** give each topic a share of the account.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/full-topic-fills-the-gateway).
