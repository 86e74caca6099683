# huge-kafka-batch-at-a-quota

- Status: fixed
- Class: Stops
- Found by: an independent review

## How it showed

A Java producer sent one compressed batch of 200 records, which was ten seconds' worth of its quota, with `request.timeout.ms` of 3,000. At 4.8 MB unpacked, all were stored in about ten seconds. At 6.8 MB, 131 were stored in a minute, and the delivery timed out.

## Cause

It is what [early answers](kafka-batch-over-quota.md) leave. A connection with over 6 MiB in flight reads nothing more, so it never sees the retry that would join the write. The client hangs up, and spends its quota on the same records again.

By reading, two more kinds of batch start again at each retry:

- One of over a minute's worth of the quota, since the port's own deadline closes the connection.
- One with a rejected batch behind it, from a client that resends both at once, as librdkafka does.

## Fix

A connection that expects a retry reads on, and keeps the room for that request. A new idempotent batch that has no room is sent back, with those behind it. librdkafka is told of a rejection only once the topic's batches ahead of it are answered.

The limit of a minute stays, and the manual states it. Without idempotence no batch is sent back, since the next could overtake it. So such a client's retry is read only if it has no other batch in flight.

## Cost

While it has batches in flight, a connection is charged for its largest request, of up to 2 MiB. A batch that is sent back uses one of its `retries`.

## Test

`KafkaQuotaIT.soIsOneOfMegabytes` and `soIsOneOfMegabytesWithOthersBehindIt`.
