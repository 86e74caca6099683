# Nodes that cannot reach each other

**Decision.** A node is up only while it hears the controller's answers. A log that has yet to form holds up nothing else.
Messages between two logs' leaders go through a third node while the direct link is cut.

## A node that cannot be dialled

Each node sends on connections that it dialled. One behind a closed port therefore sent heartbeats, heard nothing, and counted as up. The controller founded a log
on it and chose it for repairs. Readiness and seeks waited for that log, for ever (`UnreachableNodeTest`).

A heartbeat now says whether an earlier one was answered. A node whose heartbeats never say so is listed as down, with a warning that names its address.
That does not cover a node that only the controller can dial, so readiness and the end of a deleted group's leases also ignore a log that has yet to form: it has no lanes.

## A cut between two leaders

Both keep their majorities, so no election helps, and the children of a seal were never opened (`UnopenedChildTest`).

| Option | Why not |
| --- | --- |
| The child's followers pass `Open` on to their leader | A node that is cut off from half of the others often reaches none of the three (`BridgeTest`). And it triples the messages of every split |
| Probe each peer that is sent such a message | A split asks up to 64 logs. At 300 nodes their replicas would all dial back in the middle of it |
| Send every retry through a third node as well | A child asks about its parent ten times a second for as long as a backlog lasts, with nothing wrong |
| **Forward while a dial goes unanswered** | Chosen. It adds no message to a healthy cluster, and covers every exchange between leaders: opens, parent gates and expiry |

These were weighed, and only the last was built. Its price is time: a silent connection is dialled again only after 2 s, so writes to such a child wait a little over 2 s.
Raft's own messages and heartbeats are not forwarded. Elections deal with the first. A node that is cut off from the controller's leader counts as down, and is replaced after 30 s.

A new replica that the controller can reach, and its log's leader cannot, was left for [a later review](review-logs.md).

## Logs with no leader held every repair slot

A node fills one replica at a time, and a log with no leader never finishes (`PlacementTest`). Such logs now have a slot of their own. Giving them none would
strand a log whose leader is well, but cut off from the controller.
