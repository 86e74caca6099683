# down-after-a-failed-restart

- Status: fixed
- Class: Loss
- Found by: a tester who attacked the fix of [down-deletes-another-cluster](down-deletes-another-cluster.md)

## How it showed

A kept cluster failed to start, since a scratch one had its port. `cluster down --delete` then deleted the kept one. That fix had caused this, and it never landed.

## Cause

`cluster up` recorded its folder before it had started anything.

## Fix

After a start that failed, no cluster counts as the latest, and `down --delete` asks for `--dir`.

## Cost

None.

## Test

`DownAfterFailedStartIT`.
