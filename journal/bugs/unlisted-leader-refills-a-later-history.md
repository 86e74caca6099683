# unlisted-leader-refills-a-later-history

- Status: open
- Class: Loss
- Found by: a tester (a model), in the limits of [slow-leader-refills-a-later-history](slow-leader-refills-a-later-history.md). It has been shown only in the simulator

## How it showed

In format 4, two disks of a log went back and were vouched for. The third returned with the only copy of 20 acknowledged messages. The controller had yet to hear who led the log, and the third's question to that leader was lost.
It was refilled, and those messages were on no disk. Nothing said so.

## Cause

Before a refill, a replica of format 4 compares its lanes' last messages with the leader's. It waits for an answer only if its directory lists that leader for its term, and the log's voters share no machine (`HistoryCheck.hasServed`). Otherwise it goes ahead after 1 s.

## Why it stays

A leader that does not serve yet is silent, and may need this replica before it can. To wait for it could stop a log for good after a single failure. Format 4 has no message that tells the two cases apart.

Later formats do not compare in this way. So run `braid cluster upgrade`, and until then copy the third node's folder before you start it beside two restored disks.

## Test

`LaterHistoryTest.andThoughTheDirectoryHasYetToListThatLeader`.
