# group-named-like-a-copier

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

A restore and a switch left out a group called `archive-20270108`. At the new site it got 0 of the 1,000 messages that it was owed.

## Cause

`CopyKind` went by the name alone, and a date is eight hex digits.

## Fix

A copier's group is also relaxed and has no dead letters, and an archive's has its topic of receipts. That leaves a relaxed `mirror-` with eight hex digits, which a worker now refuses to ask for.
One that exists is [told by its workers](switch-leaves-a-group-named-like-a-mirror.md).

## Cost

That name is refused to relaxed workers.

## Test

`ArchiveFaultsIT.aSwitchWaitsForAnArchiveAndKeepsGroupsThatAreNamedLikeOne`, and `HistoryGapsIT.noWorkerMakesAGroupThatPassesForAMirrors`. [Its script](../../testing/repro/copies/group-named-like-a-copier) showed it on real processes.
