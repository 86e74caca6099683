# migrated-with-two-voters

- Status: fixed
- Class: Stops
- Found by: a model that migrated real folders of 6f46935, killed at each step of a drain

## How it showed

In two of four runs the controller's log came out with two voters, and kept them. Health called the cluster healthy, though the loss of either node would have stopped it.

## Cause

6f46935 removed the outgoing voter before it promoted the learner. The migration called a move off by wanting only the present voters, and the controller never adds to a log's size.

## Fix

The migration keeps what the controller wanted, and writes the newcomer as a voter with the whole log (`OldCluster.newMembers`).

Keeping what was wanted was not enough: a leader promotes only if it has a voter to remove. Letting it promote beside two voters was tried, and broke an invariant of `Raft`.

## Cost

None.

## Test

`MigrationIT.aMoveThatWasCutShortEndsWithThreeVoters`. It failed with neither half of the fix, and with only the first.
