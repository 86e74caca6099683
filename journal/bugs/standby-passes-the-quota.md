# standby-passes-the-quota

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

30 MB were stored under a quota of 1 MiB.

## Cause

The quota went by the lane that the call named, which need not exist.

## Fix

It goes by the topic that was authorized.

## Cost

None.

## Test

`RightsTest.aStandbysQuotaHoldsWhicheverLaneTheCallNames`.
