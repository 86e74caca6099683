# peer-ahead-is-ignored

- Status: open
- Class: Delays
- Found by: running `SlowNetworkTest` with `-Dbraid.seed=5`, in the fourth session

## How it showed

The controller's leader lost packets, and gave way. A log that it had not led then saved nothing for 87 ms. That is 1 seed of the first 24.
When the controller's leader had a slow disk instead, another log waited 413 ms. With the rule below taken out, that run passed.
At 3755f9d6 the loss case of `SlowNetworkTest.itsLeaderGivesWay…` fails on seed 2 of 1 to 5, with a wait of 83 ms. It too passes without that rule.

## Cause

1. A node that has lost the controller dials its seeds. Each takes that for a sign of a broken connection, and they renew their connections with it, in both directions.
2. That node then became the controller, and introduced itself on a new connection with a term that its peer had yet to hear of.
3. `Fence` keeps such a peer from the logs, since it may be of another history (24ae466a). So a follower dropped that node's entry, 80 ms before its own directory caught up.
4. The log's other follower was the lossy node. The entry was sent again only at the leader's next retry.

## Fix

None was tried. The rule guards against a loss, so it must stay. A node could instead ask for the directory as soon as a peer is ahead, and keep that peer's messages until it knows.

## Cost

None yet.

## Test

`AheadPeerTest`, which was that run on dcdac2de. Its mark accepts a pass, since any change to a core moves it. `SlowNetworkTest.relayingThroughItStallsNobody` stays strict.
So does `NodesTest.aFailedLeaderGivesWay…`. Its case of a controller's slow disk failed on 1 of 60 seeds, with a wait of 181 ms, so a change to a core may bring this bug to it.
