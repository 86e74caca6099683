# concurrent-alter

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

Of two `topic alter` commands at once, one undoes the other, and both end with 0. That can shorten a retention.

Trigger: two alters of different settings overlap, as when both wait out a stall of the controller.

## Cause

`TopicCommand.alter` reads all the settings and writes all of them back, and `Decisions.alter` has no check of what was read.

## Fix

`AlterTopic` carries only the settings that were given (`TopicChanges`), and the controller applies them to what it has by then. The command reads nothing first.

## Cost

The wire changes, so the protocol is now version 2, and a client or node of version 1 is refused by name. `Admin.alterTopic` also takes `TopicChanges`. With whole `TopicSettings` it still replaces all, and says so.

## Test

`CommandLineMistakesIT.twoAltersAtOnceBothHold`.
