# stored-past-a-conflict-in-flight

- Status: fixed
- Class: Wrong answers
- Found by: a model, by reading; and a tester (a model), on real processes

## How it showed

In the simulator, two copies of a named producer sent different messages under number 10, within one commit. The loser was told of its conflict, but its next message of that order was stored.

## Cause

A leader compared a number only with those that its log had applied. The log then took the winner's 10 for the one that the loser's next message followed.

## Fix

The leader also compares it with those in its queue (`QueuedNumbers`). If they may pass it with another record, what follows it is refused until it has been answered. Copies that agree are not held up.

## Cost

Three counters for each queued append. A number that never reaches the leader is [another case](stored-past-a-lost-conflict.md).

## Test

`DisagreeingCopiesTest.nothingIsStoredPastAConflictWithASendThatIsStillInFlight`, and [its script](../../testing/repro/gateways/stored-past-a-conflict-in-flight).
