# can-stop-beside-a-cut-link

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Wrong answer. **Promises:** U3, O2.
- **Trigger:** on four nodes, the link between a log's two followers has been cut for 20 s. The operator stops its leader by the runbook.
- **Effect:** health and `node can-stop` both end with 0. After the SIGTERM that log has no leader: 4 of 4 sends were saved before, and 0 of 4 after.
- **Runs:** 2 of 2. **Control:** with no cut, 4 of 4 after.
- **Cause:** `StopCheck.java:59` asks only whether the others are in sync with the leader, and not whether they reach each other.
- **Fix:** have each node report the fellow voters that it cannot reach, and require that those which stay reach each other. Health should name the link.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/record/can-stop-beside-a-cut-link).
