# clones-share-ids

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

Two clones of a process are acknowledged for different messages under one ID, so a ledger drops one.

## Cause

Two clones of a process write to different lanes, so no digest is compared. Both are acknowledged under one ID, and a ledger that drops duplicates by ID drops a payment. See cloned-producers.md.

## Fix

None yet.

## Cost

None yet.

## Test

`ClonesShareIdsTest`.
