# sealed-poison

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A poison message that is the last before a split is never dead-lettered if its workers have no other traffic, so the whole sale waits for an operator.

## Cause

An attempt counts only after another message has succeeded. In a sealed lane the other messages are soon all in the children, which wait for the poison message. Each waits for the other.

## Fix

In a sealed lane, once one attempt has counted, they all do. That mends the case that was found, in which messages followed the poison before the seal.

**Still open:** if none did, and the workers have no other lane with traffic, no attempt ever counts. The handler then fails on all that it is given, exactly as in an outage. Dead-lettering the message would break the promise that an outage dead-letters nothing, and trying a child's message would break promise 3. The message is reported as stuck, and `group dead-letter` frees the lane.

## Cost

A message in a sealed lane that fails twice with a success between, and then meets an outage, may be dead-lettered.

## Test

`SealedPoisonTest`, of which `aPoisonMessageThatIsTheLastOfItsLaneIsDeadLettered` is still marked.
