# one-parked-id-inherited-twice

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After a repair's merge, a release gives a sub-key's newest messages without older ones that were acknowledged after the rollback.

Five nodes, with default settings. A lane with parked sub-keys splits, two disks go back, and it splits again. The repair merges the children of both splits. Each sub-key has four messages: `first`, `before` (in an intact log), `after` the rollback, and `last`, after the repair.
`group describe` lists one row, with three letters. Its release gives `first, before, last`, and the sub-key is live. Only then does a parent's row appear, and after that row's release the other parent's. So `after` comes behind `last`, and never if the operator does not look again.

It showed in 2 runs of 2. It breaks B9 and G9.4, which X10 and X19 do not excuse. It was not tried on a5a6928b.

## Cause

The merge inherits two rows with one ID, and different letters. `Parking.idsOf` makes them one, `find` gives the first, and `Unpark` removes both. So the queue of [parked-twice-overtakes](parked-twice-overtakes.md) does not form.
The parents keep their rows (`keepsParked`), but `GroupLag.of` lists only the last row of each ID.

## Fix

Those of [parked-in-both-histories](parked-in-both-histories.md), which is the same bug as the simulator showed it, and of [kept-row-is-hidden](kept-row-is-hidden.md).

## Cost

The parents' rows are listed again once the merged lane's are gone. Their release only repeats messages.

## Test

`ParkedInBothHistoriesTest`, and [its script](../../testing/repro/suspects/one-parked-id-inherited-twice).
