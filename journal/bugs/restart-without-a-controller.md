# restart-without-a-controller

- Status: open
- Class: Stops
- Found by: the simulator, on seeds 511 and 831 of 85eb9420
- Summary: A log that shares no node with the controller waits for it, if two of its own nodes restart together
- Fix: argued

## How it showed

A log that shares no node with the controller waits for it, if two of its own nodes restart together.

In both seeds all six nodes lost power, and one of the controller's was destroyed. That [stopped the controller](restart-beside-an-outage.md), and so also the logs on nodes 4 to 6, which had lost nothing.
A vouch for their nodes or for the controller's ends the wait, as does `trust-disk`. a5a6928b has no such wait.

A log that shares a node with the controller waits so only if it can reach no node but its own three, and its directory lists three or more others as up. The seeds do not excuse that wait.

## Cause

It is the price of `MembersCheck`, which keeps [retired disks](two-clusters-after-a-rollback.md) from acknowledging messages that the cluster will never have.

## Why it stays

Take snapshots of the five nodes at the moment of the power cut. Let the cluster go on, and move the log elsewhere. Then start the snapshots, out of the later nodes' reach.
Each node reads and receives the same bytes as after the power cut. So a rule that serves in one case loses messages in the other.

| Option | Why not |
| --- | --- |
| Believe the directories of the controller's waiting replicas | They wait because they may be old copies |
| Save what was cleared | A snapshot has that file too |
| Believe the third replica, if it never restarted | It may have been cut off while the other two moved the log, and they then went back to snapshots |
| Serve after a timeout | That was the old rule, which lost messages |

## Test

`RestartsInTurnTest.orTogether`. The seeds count a write that waits so apart, and only in that state (`Restarts.awaitsTheController`).
