# standby-name-escapes-its-rule

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model), by reading

## How it showed

A principal that may administer only `pay.*` was allowed to promote `pay.standby-00000001.standby-00000002`. That leaves a standby of `pay`, which keeps that name from its owners.

## Cause

Only the old name of a topic that changes its role was checked.

## Fix

The new name is checked too. The only other renaming, at the end of a restore, already checked both.

## Cost

None.

## Test

`RightsTest.noChangeOfRoleTakesATopicOutOfItsRule`.
