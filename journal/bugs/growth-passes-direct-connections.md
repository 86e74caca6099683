# growth-passes-direct-connections

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Crash or hole. **Promise:** J7.
- **Trigger:** a cluster grows from 3 nodes to 6 under a producer with `directConnections` of 3.
- **Effect:** it keeps 6 sockets.
- **Runs:** 2 of 2.
- **Control:** it starts after the growth, and has 3.
- **Cause:** `NodeRouter.java:100` decides only once whether to relay.

## Fix

The router decides again whenever it learns of nodes, and closes the links that are no longer homes.

## Cost

Sends that were on those links are sent again, once.

## Test

`ProducerLinksTest.aClusterThatGrowsGetsNoMoreConnections`, and [its script](../../testing/repro/writes/growth-passes-direct-connections.sh).
