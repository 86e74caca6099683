# expire-by-one-clock

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

`archive expire --before 90d`, on a machine whose clock was a year ahead, deleted the only copy of 9,275 messages that were minutes old.

## Cause

The age was counted from that machine's clock alone.

## Fix

It is counted from the earlier of that clock and the newest manifest's time, which is the cluster's.

## Cost

An archive to which nothing is written does not age. A time that is given outright is taken as it is.

## Test

`ArchiveFaultsIT.oneMachinesClockDatesNothingAndExpiresNothing`
