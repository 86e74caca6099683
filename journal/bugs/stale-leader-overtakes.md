# stale-leader-overtakes

- Status: open
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A leader wakes from a pause, and has a group that kept up stopped as overtaken. Retention then drops what it has not read.

## Cause

A leader is frozen for a minute, which is longer than its topic's retention and its group's limit. Another replica takes over at once, and the group keeps up throughout.

As the old leader wakes, it still believes that it leads. `Housekeeper.tick` measures its stale cursor against a clock that has run on (`LaggingGroups.overLimit`), with no commit to show that it leads. If its heartbeat leaves before it hears of the new term, the controller commits `GroupOvertaken`: `Directory.isNews` asks for no term. The group stops for good, every log drops its progress, and retention drops what it has not read.

It is a race between timers and frames, so the freeze begins at ten different moments.

## Fix

None yet.

## Cost

None yet.

## Test

`FrozenLeaderIT`, `StaleLeaderOvertakesTest`; `check/run frozen`.
