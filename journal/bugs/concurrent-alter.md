# concurrent-alter

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

Of two `topic alter` commands at once, one undoes the other, and both end with 0. That can shorten a retention.

Trigger: two alters of different settings overlap, as when both wait out a stall of the controller.

## Cause

`TopicCommand.alter` reads all the settings and writes all of them back, and `Decisions.alter` has no check of what was read.

## Fix

None yet.

## Cost

None yet.

## Test

`CommandLineMistakesIT.twoAltersAtOnceBothHold`.
