# full-follower-frees-nothing

- Status: fixed
- Class: Stops
- Found by: a tester, attacking the fix of [repair-during-merge](repair-during-merge.md), which had caused it

## How it showed

Another program took 60% of a follower's reserve, and a topic with 55% of every segment was deleted. That node freed nothing.

## Cause

A full replica no longer took its peers' compacted files, for which it had used half of the free space. It rewrote its own, with a quarter.

## Fix

That of [large-segments-on-full-disks](large-segments-on-full-disks.md): a rewrite that is alone may borrow seven eighths.

## Cost

None of its own.

## Test

`TightDiskTest.aFullFollowerWithLittleOfItsReserveLeftFreesItsShare`.
