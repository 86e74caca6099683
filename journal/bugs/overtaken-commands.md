# overtaken-commands

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A consumer keeps an administrator's commands from ever running.

Trigger: it repeats `EnsureGroup`, each time with a fresh ticket, within its allowance of calls. To aim at another subject it picks a name under its own prefix that falls in the same one of `CommandOrder`'s 1,024 slots. No such topic need exist.

## Cause

`CommandOrder.admit` raises `lastExecuted[slot]` for every ticketed command, before it is decided: also for one that changes nothing, or is refused. An administrator's ticket is a round trip old when it arrives, so it has always been overtaken, and `ControllerLeader.decideOnce` only issues it another. Here the administrator is 5 ms away.

## Fix

None yet.

## Cost

None yet.

## Test

`OvertakenCommandsTest`.
