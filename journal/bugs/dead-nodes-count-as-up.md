# dead-nodes-count-as-up

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

With two nodes of three dead for 45 s, the dashboard shows 3 nodes up and 0 down.

It breaks N3. The queries of `grafana.json` were run in a real Prometheus. "Logs short of replicas" had no data. `BraidNodeDown` and `BraidLogWithoutLeader` were right. With one node dead, the panels are right. It also shows on a5a6928b.

## Cause

`Gauges.cluster` counts from the node's copy of the metadata, which nothing changes while the controller has no majority. No metric says that the copy is old, and the panels do not use `up`.

## Fix

The panels take `braid_cluster_nodes` from the controller's leader alone. With no leader they count the nodes that Prometheus can scrape. A log with no leader counts as short of replicas.

## Cost

Import the dashboard again.

## Test

`MonitoringTest`, and [its script](../../testing/repro/upgrades/dead-nodes-count-as-up).
