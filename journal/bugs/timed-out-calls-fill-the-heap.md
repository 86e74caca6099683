# timed-out-calls-fill-the-heap

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

Hung handlers ran their gateway's node out of heap.

## Cause

A call that had timed out kept its messages and its slice, which were no longer counted.

## Fix

A gateway's call keeps only its place, and a slice that is returned drops its pages.

## Cost

None.

## Test

`InboxTest.aRemoteCallThatTimesOutKeepsItsPlaceAndNoMessage`.
