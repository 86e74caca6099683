# kafka-batch-over-quota

- Status: fixed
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

The port answered a batch only once all of its records were stored. At its timeout the client hung up and sent the whole batch again. The records that were stored already spent the quota again, so each attempt got about as far as the last.
Many producers that share a quota each have only a part of it, and a backlog makes their batches as large as they may be.

By reading, a named producer does the same if its application replays from its first row after each deadline.

## Fix

| option | result |
| --- | --- |
| A whole batch overdraws the quota | Not built. Its records go to many nodes, and each judges its own frames |
| A duplicate costs no quota | Not built. Nothing would bound a client's replays |
| A node remembers which records of a batch are stored | Not built. A client that has timed out usually retries at another node |
| **Answer `REQUEST_TIMED_OUT` before the client hangs up, go on writing, and let the retry join** | Chosen: see `EarlyAnswers` |

The port does that at half of the timeout that the request states, and only if a node has refused the write for a quota since the request came. So a client still leaves a node that is slow for another reason.
An early answer leaves a batch that is partly stored with a client that a rejection would make renumber it. So a connection on which such a retry is owed is closed instead of rejecting anything.

With ten seconds' worth of quota in one batch, 96 records of 200 were stored in a minute before the fix, and all 200 after it.
With three batches in flight, Java 4.4.0 and Debian's Python client each stored exactly 200, with idempotence and without.

## What is left

[The largest batches](huge-kafka-batch-at-a-quota.md) still start again at each retry. The fix also had [a bug of its own](equal-kafka-batch-joined.md).

## Test

`KafkaQuotaIT`, with `-Dbraid.slow=true`. `soIsOneThatTakesLongerThanARequestMay` fails without the fix.
