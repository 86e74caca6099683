# kafka-client-outlives-a-restore

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** an idempotent kcat runs on through a restore by the runbook.
- **Effect:** it is not refused, as step 6 says that it is. 98 of its next 100 records are stored, so its key jumps from 99 to 200. 2 runs of 2.
- **Control:** `braid produce` in its place stores none.
- **Cause:** the port gives every cluster the ID `braid` (`TopicLookup.java:29`), and producer IDs say nothing of the cluster (`KafkaSession.java:153`).
- **Fix to try:** put a hash of the cluster's ID in both, and refuse a producer ID that lacks it.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/kafka-client-outlives-a-restore).
