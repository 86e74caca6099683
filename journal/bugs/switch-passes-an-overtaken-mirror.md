# switch-passes-an-overtaken-mirror

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

If retention has overtaken a mirror's own group, a planned switch of a quiet topic succeeds, though the standby lacks acknowledged messages. A group then goes on past a gap.

It takes `group limit` on the group `mirror-ID`, as an operator may set to keep a dead standby from filling the source's disks. The command accepts it, with no warning.
The copier is down for longer than the limit. Meanwhile the ledger parks an order with 5 events, and retention drops all that East has. The copier returns, and logs `seek it to go on` every second, for ever.
`mirror status` says `at least 0.0 s behind, with 0 copiers`, and nothing of the overtaking. `mirror switch` ends with 0, and deletes East's groups. At West the ledger gets the order's next event, and never the first 5. Only East's dead letters have them.

That breaks H11 and H13, and B10 for the ledger, which chose no limit. It showed on fa7f3187 in 2 runs of 2. In the control the mirror's group has no limit, and the ledger gets all 6 in order. It also shows on a5a6928b.

It needs a topic that retains nothing uncopied, and an operator who overlooks `0 copiers` in step 1 of the runbook. By reading, a busy topic's switch is refused, with the advice to see that a copier is running.

## Cause

`Switchover.catchUp` and `uncheckedOf` compare the standby only with what the source still retains, which is nothing. Neither they nor `Pairing.find` ask whether the copiers' group is overtaken. `Mirror.run` takes `OVERTAKEN` for an error that may pass, and `CopyLag` does not show it.

## Fix

An overtaken group ends its mirror, as a sought one does. A copier and a switch both refuse, and say to replace the standby. A switch asks again each time it waits for the copiers.

The limit itself is still allowed, since it keeps a dead standby from filling the source's disks. `mirror status` does not name the overtaking.

## Cost

Such a standby must be replaced, even if nothing that it lacks was wanted. A forced promotion cannot ask the source, and goes without those messages as it does without the tail.

## Test

`TrackerIT.aMirrorThatRetentionHasOvertakenNeitherSwitchesNorGoesOn`. [Its script](../../testing/repro/standbys/switch-passes-an-overtaken-mirror) passed in one run after the fix.
