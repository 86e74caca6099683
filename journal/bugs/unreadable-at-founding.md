# unreadable-at-founding

- Status: fixed
- Class: Stops
- Found by: seed 811820 at 5e4459dc

## How it showed

One founder had written the controller's empty log, and then had a bad sector in it. The cluster was never founded.

## Cause

A replica gives up what it cannot read only once two peers say that they are intact. The other founders had no log yet, and waited for its testimony.

## Fix

A folder with no term and no segment has nothing to lose. If it cannot be read, it counts as empty (`Recovery.isUnused`). It does not count as damaged, since a passing error on two founders would then stop the founding for good.

## Cost

None.

## Test

`SlowFoundingTest.aClusterIsFoundedThoughTheFirstFounderCannotReadItsEmptyLog`.
