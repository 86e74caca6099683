# reopened-lane-expires-before-the-upgrade

- Status: open
- Class: Wrong answers
- Found by: a tester (a model), as the second reader of a changed test. The simulator shows its cause, and no script was written

## How it shows

It is [reopened-lane-expires-unreported](reopened-lane-expires-unreported.md), in a cluster that runs this release in format 4 or 5. Two disks go back and reopen a sealed lane, which saves more messages and is then retired.
A bookmark that had passed the lane reports no gap for those.

## Cause

Both rules of that fix need format 6: a new message between logs, and a new field in what a child keeps.

## Why it stays

Until `braid cluster upgrade`, a node may be of fb4bf858, which knows neither. The upgrade ends it for later rollbacks.

## Test

`LostLineageTest.andInFormat5`.
