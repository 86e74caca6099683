# unlisted-leader-refills-a-later-history

- Status: fixed
- Class: Loss
- Found by: a tester (a model), in the limits of [slow-leader-refills-a-later-history](slow-leader-refills-a-later-history.md). It has been shown only in the simulator

## How it showed

In format 4, two disks of a log went back and were vouched for. The third returned with the only copy of 20 acknowledged messages. The controller had yet to hear who led the log, and the third's question to that leader was lost.
It was refilled, and those messages were on no disk. Nothing said so.

The fix's test showed the same loss **in formats 5 and 6**, under a leader that had yet to commit in its term.

## Cause

Before a refill, a replica of format 4 compares its lanes' last messages with the leader's. A leader that did not serve yet was silent, and might need this replica before it could. So unless the directory listed that leader, the refill went ahead after 1 s.
In later formats such a leader answered "unknown", or was not asked, and the replica followed it.

## Fix

This page once argued that nothing could tell the two kinds of silence apart. But a leader need not serve to answer. It offers a refill only from a checkpoint, so it has applied more than the replica, and in one history has all its messages.

A replica now asks before every refill, and waits for a verdict. A leader answers from what it has applied. In format 4, a negative call in `ReadToCompare` asks for that, since other callers need a leader that serves.

## Cost

One round trip before a refill, or in format 4 one for each lane.

## Limits

A leader that runs fb4bf858 answers as it did, so to wait for it could stop a log after a single failure. A replica that gets no verdict from one logs `refilled with no comparison`, and goes ahead. The simulator has no such node, so that path has no test.
During a rolling upgrade, copy the third node's folder before you start it beside two restored disks.

## Test

`LaterHistoryTest.andThoughTheDirectoryHasYetToListThatLeader`, and in every format `andThoughTheLeaderDoesNotServeYet`. `butSuchALeaderRefillsOneThatIsOnlyBehind` shows that nothing waits for ever.
