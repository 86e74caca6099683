# worker-joins-a-namesake

- Status: fixed
- Class: Wrong answers
- Found by: a tester of 5e4459dc, on real processes

## How it showed

A group was deleted and created again at once. The old group's worker was never told, and handled 600 of the new group's messages.

## Cause

A worker named its group only by name.

## Fix

A group has a `firstId`, which a seek keeps and a delete ends. A worker gives it in every status, and a node keeps a team for each. The new group still waits for the old one's calls to end.

## Cost

A worker that creates its group fetches the map twice.

## Test

`RecreatedGroupTest` and `RecreatedUnderLiveClientsIT`.
