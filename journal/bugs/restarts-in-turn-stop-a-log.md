# restarts-in-turn-stop-a-log

- Status: open
- Class: Stops
- Found by: a tester (a model)

## How it showed

While the controller is down, one restart and one later failover stop a log that has two sound replicas.

Six nodes have the controller on 1, 2 and 3, and log 4 on 4, 5 and 6. Node 5 restarts, and the cluster is healthy again. Nodes 1 and 2 are killed. The log's leader, node 4, is killed and restarted, and the log serves.
15 s later its next leader, node 5, is killed. Neither 4 nor 6 then serves, though node 6 has never stopped. It showed once even without the first restart of node 5.

Health says that node 4 `restarted, and waits to hear from the controller`. No message came in the 20 s that the script waits.
It does not show every time: it showed in three runs of seven, and in two of the four with the first restart. It needs node 5 to be the next leader. It did not show on a5a6928b (two runs), nor with the controller up (two runs).

That breaks D12, G5.5 and B14. It goes beyond the recorded cost of 38f8b40f, which is a wait if two voters restart *together*, or all three in turn.

## Cause

By reading: `MembersCheck.review` renews `cleared` only if `replica.keepingUp()` has all the other voters, and that list is empty on a follower. A follower asks the controller only once it has counted two restarts.
So it carries one restart for ever, however long the controller was up afterwards, and the next one makes it wait. A follower that first asked before it knew every epoch probably begins with one.

## Test

`testing/repro/suspects/restarts-in-turn-stop-a-log`

`SeedsTest.aRestartedLogGoesOnWithoutTheController` shows the same wait after all of a log's nodes lose power together.
