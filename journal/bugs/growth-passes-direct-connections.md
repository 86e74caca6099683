# growth-passes-direct-connections

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Crash or hole. **Promise:** J7.
- **Trigger:** a cluster grows from 3 nodes to 6 under a producer with `directConnections` of 3.
- **Effect:** it keeps 6 sockets.
- **Runs:** 2 of 2.
- **Control:** it starts after the growth, and has 3.
- **Cause:** `NodeRouter.java:100` decides only once whether to relay.
- **Fix:** decide again when it learns of new nodes.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/writes/growth-passes-direct-connections.sh).
