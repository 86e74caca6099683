# one-clock-misdates-later-manifests

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

A copier whose clock was a day ahead ran for a few seconds. A restore `--at` a later time gave 100 of 1,200 messages.

## Cause

A manifest had the keeper's time, or the last manifest's if that was later.

## Fix

A manifest has the cluster's stamp on its last receipt, whatever the one before it has.

## Cost

None. Manifests that a5a6928b misdated keep their times: choose among those by number.

## Test

`ArchiveFaultsIT.oneMachinesClockDatesNothingAndExpiresNothing`
