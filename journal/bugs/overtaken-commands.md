# overtaken-commands

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A consumer keeps an administrator's commands from ever running.

Trigger: it repeats `EnsureGroup`, each time with a fresh ticket, within its allowance of calls. To aim at another subject it picks a name under its own prefix that falls in the same one of `CommandOrder`'s 1,024 slots. No such topic need exist.

## Cause

`CommandOrder.admit` raises `lastExecuted[slot]` for every ticketed command, before it is decided: also for one that changes nothing, or is refused. An administrator's ticket is a round trip old when it arrives, so it has always been overtaken, and `ControllerLeader.decideOnce` only issues it another. Here the administrator is 5 ms away.

## Fix

`CommandOrder` keeps each subject's turn by its name, so nothing about one topic overtakes a command about another. When a command is overtaken, all with later tickets wait until its new ticket arrives, for 2 s at most. So a consumer costs an administrator one round trip.

At first only commands that create waited, so a topic's owner could still keep it from ever being deleted. Overtaken commands now queue, with one place for each principal, so one that sends stale tickets on purpose costs the others 2 s.

We did not simply ignore commands that change nothing. A delete that had timed out could then run after "the group exists" had been answered, which promise 4 forbids.

## Cost

Availability: if an overtaken administrator goes away, other commands about that topic or node wait for 2 s. All who administer `*`, and all clients of a cluster without credentials, share one place.

## Test

`OvertakenCommandsTest`; `CommandOrderTest` for subjects that have been forgotten.
