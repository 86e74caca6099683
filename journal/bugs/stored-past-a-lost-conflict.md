# stored-past-a-lost-conflict

- Status: fixed
- Class: Wrong answers
- Found by: a model, by reading

## How it showed

In the simulator, a named producer wrongly reused number 10, and sent 11 and 12 behind it. The test dropped the first frame, as a relay does whose connection to the leader breaks. Number 10 was then refused as a conflict, but 11 and 12 were stored.
It has not been shown on real processes.

## Cause

The leader held back what followed [a conflict that it had seen](stored-past-a-conflict.md). It took an append that it had never seen for a sound one.

## Fix

The leader queues an append that follows another only if it has queued that one, in the same round (`RoundEnds`). Otherwise the producer sends both again.

## Cost

A leader keeps up to 32,768 hashes for each log. No format changes, and released clients need no change.

## Test

`DisagreeingCopiesTest.nothingIsStoredPastAConflictThatARelayLoses`.
