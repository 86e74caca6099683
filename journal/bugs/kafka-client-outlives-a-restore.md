# kafka-client-outlives-a-restore

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** an idempotent kcat runs on through a restore by the runbook.
- **Effect:** it is not refused, as step 6 says that it is. 98 of its next 100 records are stored, so its key jumps from 99 to 200. 2 runs of 2.
- **Control:** `braid produce` in its place stores none.
- **Cause:** the port gives every cluster the ID `braid` (`TopicLookup.java:29`), and producer IDs say nothing of the cluster (`KafkaSession.java:153`).

## Fix

In a restored cluster, 16 bits of each producer ID come from the cluster's ID. A batch with any other gets an error that is fatal for its client.

## Cost

One old producer in 65,536 passes, and one without idempotence has no ID to check. A cluster that an earlier release restored stops its running producers once, as it is upgraded.

## Test

`KafkaRestoreIT`, and [its script](../../testing/repro/operator/kafka-client-outlives-a-restore).
