# parked-before-the-archive

- Status: fixed
- Class: Loss
- Found by: a model, in a review of what the manual admitted

## How it showed

By reading: a sub-key is parked, its first messages expire, and an archive begins. A restore would give its later messages without those.

## Cause

Those messages are then only in the dead-letter topic, which a restore does not use.

## Fix

A new archive refuses to begin, as a new mirror does.

## Cost

The sub-keys must be released first. For such a topic, every node must answer the first copier.

## Test

`MirrorGapsIT.aMirrorDoesNotStartWhileAGroupIsOwedWhatHasExpired`.
