# old-rules-admit-to-any-lane

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

Crash or hole. S2, S3.
- Trigger: a principal is removed from all four nodes' rules, but a drained node's file also gets a typing error.
- Effect: 8 s later its running producer has found that node by itself, and stores 100 of 100 in lanes whose replicas all deny it. So does a new one with that node as its seed. Health ends with 0.
- Runs: 2 of 2; 0 of 1 for a new producer with all seeds. Control: no typing error; nothing is stored.
- Cause: the far node checks only calls (`TunnelAuthorizer.java:22`), and no relayed write.
- Fix: pass the principal on, and check at the leader too. Let health fail for a faulty file.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/old-rules-admit-to-any-lane).
