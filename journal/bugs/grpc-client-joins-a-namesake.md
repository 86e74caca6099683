# grpc-client-joins-a-namesake

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Wrong answer. G2.7.
- Trigger: `group delete` while a Python worker's only gateway restarts.
- Effect: worse than grpc.md says. The worker itself creates the deleted group again, and handles all 1,000 messages a second time.
- Runs: 2 of 2. Control: another node restarts; the worker ends with `NOT_FOUND`.
- Cause: each connection sends the same `Join` (`_member.py:50`), which has only names, and creates the group.
- Fix: answer with the IDs of the cluster and group, and have a rejoin give them.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/grpc-client-joins-a-namesake).
