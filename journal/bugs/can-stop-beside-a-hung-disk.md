# can-stop-beside-a-hung-disk

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Wrong answer. **Promise:** U3.
- **Trigger:** in an idle cluster of three, node 2's disk has hung for 10 s. The operator stops node 1 by the runbook.
- **Effect:** `node can-stop 1` ends with 0. After the SIGTERM, 0 of 3 sends are saved.
- **Runs:** 2 of 2. **Control:** with no hung disk, 3 of 3.
- **Cause:** `StopCheck.java:59` goes by "in sync", which any follower that answers is while no entry is added.
- **Fix:** have a node finish a small sync before it reports itself fit, or have `can-stop` commit an empty entry in each log.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/record/can-stop-beside-a-hung-disk).
