# promotion-skips-expired

- Status: open
- Class: Wrong answers
- Found by: a model, in a review of what the manual admitted

## How it showed

The source keeps a message past its retention, for a stopped copier. The standby drops it, and a group is then created. After a forced promotion that group goes without it, and nothing says so.

## Cause

The standby dropped messages that had expired and that no group was then owed. A forced promotion cannot ask the source.

## Fix

None. The standby would have to keep all that its source does, which [has costs of its own](standby-skips-expired.md). That has not been tried.

## Test

`MirrorGapsIT.aPromotionKeepsWhatANewGroupIsOwed`.
