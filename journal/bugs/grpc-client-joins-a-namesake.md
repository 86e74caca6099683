# grpc-client-joins-a-namesake

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Wrong answer. G2.7.
- Trigger: `group delete` while a Python worker's only gateway restarts.
- Effect: worse than grpc.md says. The worker itself creates the deleted group again, and handles all 1,000 messages a second time.
- Runs: 2 of 2. Control: another node restarts; the worker ends with `NOT_FOUND`.
- Cause: each connection sends the same `Join` (`_member.py:50`), which has only names, and creates the group.

## Fix

The first response of a stream gives a `Binding`: the IDs of the cluster, topic and group. The clients send it on each later stream, which then creates nothing, enters no other cluster, and ends with `NOT_FOUND` at a namesake.

## Cost

New fields in `braid.proto`. It takes the new client and new gateways: an old client sends only names.

## Test

`GrpcReconnectionIT`. `clients/test` runs "a client keeps to its topic and group when it reconnects", in both languages. See also [its script](../../testing/repro/suspects/grpc-client-joins-a-namesake).
