# switch-strips-another-standby

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

A planned switch to one standby deletes every group at another, which then drops their unread messages.

It breaks H10. East has standbys at West and North, and a stopped group is owed 1,000 messages. The topic is switched to West, which is lost before North has been replaced. `mirror status` says that North is 0.0 s behind.
North is promoted, and has no groups. A new one gets 0 of the 1,000, and East has dropped them too. Within the retention only the groups and their progress would be lost.
The manual says that other standbys must be replaced after a switch, but not that the switch empties them. In the control there is no switch, and the group gets all 1,000. It showed in 2 of 2 runs on df795ebf. It also shows on a5a6928b.

## Cause

A switch deletes the fenced topic's groups, and the other mirror's `Settings.follow` takes that for an operator's delete. It is [switch-drops-an-archives-groups](switch-drops-an-archives-groups.md), for a mirror.

## Fix

A copier deletes no follower while its source is fenced by hand, or by a switch to another site.

## Cost

Such a standby keeps what those groups were owed, until it is replaced.

## Test

`TrackerIT.aSwitchToAnotherSiteLeavesTheStandbyItsGroups`.
