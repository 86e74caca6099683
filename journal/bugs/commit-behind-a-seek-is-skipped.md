# commit-behind-a-seek-is-skipped

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

A Kafka group that had once been sought to a time went on skipping what was older, though its consumer had since committed an earlier offset.

- **Promises:** B10; and [the guide](../../docs/kafka-consumers.md#commits): "Native workers may take the group over where it stands."
- **Trigger:** a partition has 110 messages. Its group is sought to a time after the first 100, and a consumer commits offset 20. A native worker then takes the group over.
- **Effect:** the worker got 10 messages of 90, and nothing said so. The group's lag left the others out too.
- **Control:** with no seek, it got 90.

The opposite was shown only in the simulator. A group is sought while every clock is 60 days ahead, and commits nothing in a partition until the clocks are right and its older messages have expired. Its consumer was then told to start at the end, 5 messages late.

## Cause

Both were found by reading. A commit replaced the cursor's offset, and kept its `sinceMillis`. And `PartitionCalls.place` dropped that time's era before it searched for it.

## Fix

A commit clears the time, and the leader's `GroupLane` follows that. The search takes the log's time as it is.

## Cost

None.

## Test

`PartitionOffsetsTest.aCommitBehindASeekIsOwedAllFromThere` and `aGroupThatWasSoughtWhileTheClocksWereAheadSkipsNothingLater`, and [its script](../../testing/repro/gateways/commit-behind-a-seek-is-skipped).
