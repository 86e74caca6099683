# switch-refuses-a-stopped-group

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

A planned switch refuses a stopped group that is newer than the mirror, and advises a seek, though the standby has all that the group is owed.

It takes plain use. The group is stuck on one order for longer than the retention, so step 2 of the runbook stops its workers. West has every message that East retains. The switch ends with 1: `group ledger is owed messages that may have expired at the standby: let it catch up, or seek it`. A seek past them would skip the order.
In the control the group is older than the mirror, and the switch succeeds. It showed in 2 of 2 runs on df795ebf. It also shows on a5a6928b.

## Cause

`Expired.owedAt` compares what the group is owed with the newest time that any of the standby's lanes has dropped. [standby-skips-expired](standby-skips-expired.md) admits such refusals as a cost. But a standby now keeps all that its source retains, so with current copiers every one is false.

## Fix

Times now only say which messages are in doubt: those that the group is owed, and that are as old as something which the standby has dropped from their own range. The switch reads those at the source, and looks for each at the standby. It refuses only if one is missing, and no longer advises a seek.

The oldest owed message would not do as proof, since slices are copied apart, so the standby may have another order. Nor can the check go: under an older copier, it is all that prevents a skip.

## Cost

Those reads come before the fence, and count against `--wait`. Messages are compared by their producer, counter and checksum. Their time on a large backlog was not measured.

## Test

`TrackerIT.aSwitchDoesNotWaitForAGroupWhoseMessagesTheStandbyHas`. `MirrorGapsIT.aSwitchWaitsForAGroupThatIsOwedWhatTheStandbyHasDropped` shows that a true refusal stays.

In one run of [its script](../../testing/repro/standbys/switch-refuses-a-stopped-group) after the fix, West had all 310 messages that East retained, and the switch succeeded, with writes paused for 183 ms.
