# recreated-group-keeps-dead-letters

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

After a switch, a group that has no dead-letter topic has its messages parked by the policy of a deleted group.

It breaks H14. While the mirror is down, a group with dead letters is deleted, and made again without them. The switch ends with 0. At West a worker fails one order. Its 10 messages go to a dead-letter topic, and a mended worker gets 0 of 10. In the control the mirror stays up. It was shown on a5a6928b.

## Cause

`RoleDecisions.follow` takes the new group for a seek, which keeps the old policy. `Settings.compare` does nothing if the source has no policy. recreated-group-stops-the-tracker shares the first half.

## Fix

A follower whose dead-letter topic is not its source's is deleted and made again, also when the source has none.

## Cost

None.

## Test

`HistoryGapsIT.aGroupThatWasMadeAgainWithoutDeadLettersHasNoneAfterASwitch`, and [its script](../../testing/repro/buckets/recreated-group-keeps-dead-letters).
