# grpc-producer-outlives-its-topic

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Wrong answer. G1.22.
- Trigger: an idle Python producer's topic is deleted and created again. There is no fault.
- Effect: its next send is acknowledged, and is in the new topic.
- Runs: 2 of 2. Control: the Java producer's send fails.
- Cause: `Open` (`_sender.py:66`) has only the topic's name. Fix: bind a producer to the topic's ID.

## Fix

The first response of a stream gives a `Binding`: the IDs of the cluster, topic and group. The clients send it on each later stream, which then creates nothing, enters no other cluster, and ends with `NOT_FOUND` at a namesake.

## Cost

New fields in `braid.proto`. It takes the new client and new gateways: an old client sends only names.

## Test

`GrpcReconnectionIT`. `clients/test` runs "a client keeps to its topic and group when it reconnects", in both languages. See also [its script](../../testing/repro/suspects/grpc-producer-outlives-its-topic).
