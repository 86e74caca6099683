# parked-in-both-histories

- Status: fixed
- Class: Loss
- Found by: a reader (a model), and then shown in the simulator

## How it showed

A lane with a parked sub-key was sealed, two of its disks went back, and it took more of that sub-key's messages. A message that was acknowledged after the repair never reached the group, though the sub-key was released in every lane that listed it.

If the lane had been sealed again, a release in the repair's lane also skipped one history's messages.

## Cause

Both histories numbered their dead letters on from the same count. [History stamps](dead-letters-after-a-rollback.md) kept them apart only while two leaders wrote them. Once one leader had a lane of each, two messages got one letter's ID, and the dead-letter topic dropped the second as a copy.

And the repair's merge inherited two rows with one ID. Each change was applied to both, and only the first was replayed.

## Fix

A letter's stamp depends on its lane too (`LetterIds`).

A second row with one ID is dropped if the first has all its letters. Otherwise it gets an ID of its own, and begins where the two parted. The rows are then [one queue](parked-twice-overtakes.md).

## Cost

It needs format 5, but no new field. A parked sub-key keeps one more stamp for each lane in which it has letters, up to 4,000.

## Test

`ParkedInBothHistoriesTest`.
