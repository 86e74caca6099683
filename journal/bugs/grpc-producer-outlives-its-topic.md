# grpc-producer-outlives-its-topic

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Wrong answer. G1.22.
- Trigger: an idle Python producer's topic is deleted and created again. There is no fault.
- Effect: its next send is acknowledged, and is in the new topic.
- Runs: 2 of 2. Control: the Java producer's send fails.
- Cause: `Open` (`_sender.py:66`) has only the topic's name. Fix: bind a producer to the topic's ID.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/grpc-producer-outlives-its-topic).
