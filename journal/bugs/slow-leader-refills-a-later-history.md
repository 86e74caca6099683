# slow-leader-refills-a-later-history

- Status: fixed
- Class: Loss
- Found by: a developer (a model), by reading. A script has since shown it in the simulator

## How it showed

In format 4, two disks of a log went back, and the third returned with [a later history](later-history-goes-unnoticed.md). One question to the leader was lost. A second later the replica was refilled, and the only copy of 20 acknowledged messages was gone.

## Cause

Before a refill, the replica compares its lanes' last messages with the leader's. A leader that does not serve yet is silent, and may need this replica before it can. So after 1 s of silence the refill went ahead, from any leader.

## Fix

If the directory lists that leader for its term, it has committed without this replica. The replica then asks again until it has an answer.

## Limits

The refill still went ahead if the directory did not list the leader, or if two of the log's voters shared a machine. That has [its own fix](unlisted-leader-refills-a-later-history.md).

## Cost

In format 4, a refill waits while its leader cannot answer reads.

## Test

`LaterHistoryTest.andInFormat4ThoughTheLeaderIsSlowToAnswer`.
