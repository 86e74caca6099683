# read-misses-a-merges-child

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model), by reading

## How it showed

Only in a unit test. A read ended at a frozen lane, though that lane's merge was decided and its child could have messages.

## Cause

A frozen lane names no children until its own log hears of the seal, and the directory may hear as late.

## Fix

`LiveLanes` asks a frozen lane again, until it is sealed or thawed, or its child is known.

## Cost

A read fails if the lane stays frozen for 5 s, as in [merge-spreads-an-outage](merge-spreads-an-outage.md).

## Test

`LiveLanesTest.aFrozenLaneIsAskedAgainSinceItsChildMayBeOpenAlready`.
