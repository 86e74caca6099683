# sealed-poison

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A poison message just before a split is never dead-lettered, so the whole sale waits.

Trigger: a lane is sealed shortly after it has stored a poison message, and the group's workers have no other lane with traffic. A topic of one lane is the plain case.

## Cause

An attempt counts only after another message has succeeded (`CallOutcomes.onFailedAlone`). Every other message is in the children, and `ParentGate` holds those until the poison message is dead-lettered. Each waits for the other.

## Fix

None yet.

## Cost

None yet.

## Test

`SealedPoisonTest`.
