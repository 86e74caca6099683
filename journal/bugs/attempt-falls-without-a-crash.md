# attempt-falls-without-a-crash

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

With five failing messages in a lane, `attempt()` went 1, 2, 3, 1 for four of them.

## Cause

Isolating one regrants the slice, and only the first message's count went with it.

## Fix

`Return` and `Assign` carry the counts of all its failing messages, which the leader keeps in `EarlierAttempts`.

## Cost

It needs format 5 and new workers. The counts are not committed, so those of a slice that is between workers go with their leader.

## Test

`PassTest.attemptsGoOnRisingWhileOthersAreIsolated`.
