# release-runs-twice

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

One `group release` is executed twice, if its answer is lost.

The replay fails, and the sub-key is parked again within the 2 s that the command waits. Its retry then releases the sub-key a second time, with a second `AUDIT` line. That breaks G4.1: a command is executed at most once. Nothing was lost, since a discard names an absolute number.

It showed in 2 runs of 2 at e6ee4ec8, and not when the answer arrives. It also shows on a5a6928b.

## Cause

`LaneTickets` records no outcome. An attempt whose ticket is spent or old is issued a new one, which a caller that is still waiting uses.

## Fix

The lane's leader keeps the outcome of its last 4,096 tickets, and gives a duplicate the first. If it cannot know whether a skip, dead-letter or release has run, it answers `EXPIRED`, which every client reports with its doubt.

## Cost

One of those three that a failover interrupts fails, and says that it may have been carried out. It used to be tried again.

## Test

`ReleaseTest.aReleaseWhoseAnswerIsLostRunsOnceAndSaysSo`.
