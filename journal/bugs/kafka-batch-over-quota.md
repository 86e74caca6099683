# kafka-batch-over-quota

- Status: open
- Class: Stops
- Found by: an independent review

## How it showed

On three real nodes, an idempotent Java producer had a backlog of messages of 950 bytes, and `request.timeout.ms` of 3,000, as [the guide](../../docs/kafka.md) advises. A native producer had the same backlog, and an equal quota of its own. Each row is one run.

| quota, KiB a second | `batch.size` | stored through the Kafka port, a second | natively |
| ---: | ---: | ---: | ---: |
| 100 | 16,384 | 100 | 102 |
| 100 | 500,000 | 33 | 97 |
| 50 | 1,000,000 | 4, and none for 15 s | 51 |

Nothing that was acknowledged was lost, and nothing was stored twice or out of order. But a client whose delivery times out carries on past the gap, and one without idempotence stores a part again at each retry.

## Cause

The port answers a batch once all of its records are stored. At its timeout the client hangs up and sends the whole batch again. The records that are stored already are sent to their lanes again, and spend the quota again, so each attempt gets about as far as the last.
Many producers that share a quota each have only a part of it, and a backlog makes their batches as large as they may be.

By reading, a named producer does the same if its application replays from its first row after each deadline.

## Why it is open

No fix was built. The port could have a whole batch overdraw the quota, as one frame may. Or a duplicate could cost no quota; but then nothing would bound a client's replays.

## Test

`KafkaQuotaIT.soIsOneThatTakesLongerThanARequestMay`, marked, with `-Dbraid.slow=true`.
