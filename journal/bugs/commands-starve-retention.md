# commands-starve-retention

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop;** D9, D7.
- **Trigger:** a client alters its own empty topics from 8 threads, in a cluster with 6,000 lanes. On these cores that made only 7 to 24 commands a second.
- **Effect:** another topic, with a retention of 2 s, kept 21 to 26 s of messages and reached its quota, and its sends failed. 3 runs of 3. One thread and 2,000 lanes did not show it.
- **Control:** one alter a second. It holds 7 s at most, and all 13,925 sends are saved.
- **Cause:** retention does nothing while the log's catalog is behind the node's (`Retention.java:55`), and a trim is void after any adoption (`Lanes.java:287`), whichever topic changed.

## Fix

A node remembers the version at which each topic or one of its groups last changed (`TopicVersions`). Retention waits only for its own topic's changes, and a child's request to its parent stands until there is one.
A leader stamps a trim with the last catalog that it has proposed, if the topic is the same in that one. Replicas check trims as before, so no format changed.

## Cost

A node keeps one version for each topic. No format changed.

## Test

`BusyCatalogTest`. [Its script](../../testing/repro/storage/commands-starve-retention.py) passes.
