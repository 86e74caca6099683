# restarts-in-turn-stop-a-log

- Status: fixed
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

`MembersCheck` counts the voters that have restarted since it last cleared them. Only a leader cleared them by itself, and a follower asked the controller only once it had counted two.
So a follower carried one restart for ever. A replica that restarted while the controller was down had cleared nobody, and could never lead.

## Fix

A replica now asks the controller after one restart, if that answers. In format 5 it also asks its peers which processes they have cleared. That is a lasting fact about a process, so anyone may pass it on.

Nodes that restart together [still wait](restart-without-a-controller.md).

## Cost

One message of format 5. While a restart is uncleared, each replica sends it to its peers five times a second. Until `cluster upgrade`, a second restart within one outage of the controller may still stop the log.

## Test

`RestartsInTurnTest`; on real processes, `testing/repro/suspects/restarts-in-turn-stop-a-log`.
