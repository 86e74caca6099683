# late-copy-reads-healthy

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A partitioned copy waited at its quota, and was 38 s behind. `braid cluster health` passed, and only the copier's log named the quota.

## Cause

A copy's lag was only a note, whatever its size. Its readers cannot see that lag: to them the topic is quiet.

## Fix

A copy that is over 10 s behind is a problem, for any cause. That is the alert's limit. Health names the topic's quota if a log is at it, and otherwise points to the copiers' logs: nodes do not report a principal's quotas to it.

## Cost

A cluster is degraded while a new copy catches up. No format changed.

## Test

`PartitionsIT.aCopyThatWaitsAtItsQuotaIsAProblemUntilItHasCaughtUp`.
