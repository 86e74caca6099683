# dead-letters-pass-the-quota

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

Two topics were each other's dead-letter topics. 3 MB grew to 359, under a quota of 4 MiB.

## Cause

Quotas were checked only on a principal's connections.

## Fix

A node takes no dead letters for a topic whose owner stores twice its quota. At the quota itself they go on, since storing them lets retention trim their source.

## Cost

At twice the quota, a release or a sealed lane that needs new dead letters waits for room.

## Test

`RightsTest.deadLettersStopAtTwiceTheirOwnersQuota`.
