# sealed-poison

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A poison message just before a split is never dead-lettered, so the whole sale waits for an operator.

## Cause

An attempt counts only after another message has succeeded. In a sealed lane the other messages are soon all in the children, which wait for the poison message. Each waits for the other.

## Fix

None yet. One was tried and undone: in a sealed lane, all attempts counted once one had. That dead-lettered sound messages ([sealed-outage](sealed-outage.md)).

If no message follows the poison, and the workers have no other lane with traffic, the handler fails on all that it is given, exactly as in an outage. Dead-lettering the message would break the promise that an outage dead-letters nothing, and trying a child's message would break promise 3. The message is reported as stuck, and `group dead-letter` frees the lane.

## Cost

None yet.

## Test

`SealedPoisonTest`.
