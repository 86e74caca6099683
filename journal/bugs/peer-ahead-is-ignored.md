# peer-ahead-is-ignored

- Status: fixed
- Class: Delays
- Found by: running `SlowNetworkTest` with `-Dbraid.seed=5`

## How it showed

The controller's leader lost packets, and gave way. A log that it had not led then saved nothing for 87 ms. That is 1 seed of the first 24.
When the controller's leader had a slow disk instead, another log waited 413 ms. With the rule below taken out, that run passed.
At 3755f9d6 the loss case of `SlowNetworkTest.itsLeaderGivesWay…` fails on seed 2 of 1 to 5, with a wait of 83 ms. It too passes without that rule.
At 55bec94b its case of delay and loss failed on seed 1 of 1 to 16, with 412 ms. The peer that was ahead was not the controller.

## Cause

1. A node that has lost the controller dials its seeds. Each takes that for a sign of a broken connection, and they renew their connections with it, in both directions.
2. That node then became the controller, and introduced itself on a new connection with a term that its peer had yet to hear of.
3. `Fence` keeps such a peer from the logs, since it may be of another history (24ae466a). So a follower dropped that node's entry, 80 ms before its own directory caught up.
4. The log's other follower was the lossy node. The entry was sent again only at the leader's next retry.

## Fix

The rule guards against a loss, so it stays. A node now sends such a peer a heartbeat, which any node answers with its news. Meanwhile `Session` keeps about 1 MB of the peer's messages to the logs. Once the peer is no longer ahead, `Fence` judges them as if the network had delayed them.

A node that has heard no controller since it started does neither: it may be a restored copy, and the peer one that the restore missed. And while its own controller answers, it ignores an answer of another history.

## Cost

The entry waits for one round trip.

## Test

`AheadPeerTest`: the run of dcdac2de, and a case that brings the race about. `SlowNetworkTest` and `NodesTest.aFailedLeaderGivesWay…` are unchanged.
