# switch-refuses-a-stopped-group

- Status: open
- Class: Stops
- Found by: a tester (a model)

## How it showed

A planned switch refuses a stopped group that is newer than the mirror, and advises a seek, though the standby has all that the group is owed.

It takes plain use. The group is stuck on one order for longer than the retention, so step 2 of the runbook stops its workers. West has every message that East retains. The switch ends with 1: `group ledger is owed messages that may have expired at the standby: let it catch up, or seek it`. A seek past them would skip the order.
In the control the group is older than the mirror, and the switch succeeds. It showed in 2 of 2 runs on df795ebf. It also shows on a5a6928b.

## Cause

`Expired.owedAt` compares what the group is owed with the newest time that any of the standby's lanes has dropped. [standby-skips-expired](standby-skips-expired.md) admits such refusals as a cost. But a standby now keeps all that its source retains, so with current copiers every one is false.

## Fix

None was tried. The check could look for the oldest owed message of each range at the standby, including its retired lanes. It cannot simply go: under an older copier, it is all that prevents a skip.

## Test

`TrackerIT.aSwitchDoesNotWaitForAGroupWhoseMessagesTheStandbyHas`, which is marked.
