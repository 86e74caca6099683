# switch-ends-another-mirror

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

A planned switch deletes the group of another mirror whose standby is down, though its copier runs. The old site then drops what that mirror has not copied.

It takes one outage. East has standbys at West and North. North is frozen for 45 s, while East saves 1,000 messages that a stopped group is owed. The topic is switched to West, and North wakes.
North's copier ends with 1: `its mirror's group has been sought or deleted`. North has 0 of the 1,000, and East's retention has dropped them. Only West has them, so they are gone if West is lost before North has been replaced, as in [switch-strips-another-standby](switch-strips-another-standby.md).

West also gets North's group, which holds its retention for ever. The switch warns of that, and speaks of a stopped mirror. It does not say that it deleted the group at East.

That breaks H13, and the manual's "the groups of archives and running mirrors stay at their site". It showed on fa7f3187 in 2 runs of 2. In the control North wakes before the switch, and gets all 1,000.
**It is new in 7d095082.** On that commit's parent, 3ba35c69, the group stays and North gets all 1,000. On a5a6928b the group stays and the copier goes on too, though North ends up empty there, as switch-strips-another-standby would have it.

## Cause

A copier that cannot reach its standby leaves its group, and `Pairing.open` fails before it joins again. So `Lookalikes` has no proof, and a switch, being a new process, remembers none.
`Switchover.run` ends by deleting `source.groups()`, which now includes the lookalikes.

## Fix

A switch copies a group in doubt, and leaves it at the old site too. Its warning says which of the two to delete.

## Cost

If the group is an older client's, it holds the old site's retention until it is deleted. A worker that was frozen through the switch may meanwhile handle there what the new site also delivers.

## Test

`TrackerIT.aSwitchLeavesTheOldSiteAGroupThatMayBeAnotherMirrors`. [Its script](../../testing/repro/standbys/switch-ends-another-mirror) passed in one run after the fix.
