# done-skip-is-refused

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A `group skip` that has dropped its message is answered with a plain refusal.

The command's connection breaks once, between the skip's commit and its answer. It ends with 1, and says only "the group is not stuck on" the message. That is also the answer when the handler has just succeeded, so the operator takes a dropped message for a handled one. It breaks N3.

This is [refused-skip](refused-skip.md) again, brought back by 8498727c. It showed in 2 runs of 2 at e6ee4ec8, and not with a sound connection. It does not show on a5a6928b, which adds that an earlier attempt may have been carried out.

## Cause

`Call.isOutcomeOfCommand` takes any refusal of a call that has a ticket for that ticket's recorded outcome, and leaves out the doubt. Lane commands now have tickets, but `LaneTickets` records no outcome. By reading, the same goes for a dead-letter, release, split, move or merge.

## Fix

The lane's leader keeps the outcome of its last 4,096 tickets, and gives a duplicate the first. If it cannot know whether a skip, dead-letter or release has run, it answers `EXPIRED`, which every client reports with its doubt.

## Cost

One of those three that a failover interrupts fails, and says that it may have been carried out. It used to be tried again.

## Test

`RefusedSkipIT`, and `ReleaseTest.aReleaseWhoseAnswerIsLostRunsOnceAndSaysSo`.
