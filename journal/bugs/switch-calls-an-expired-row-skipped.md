# switch-calls-an-expired-row-skipped

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After a planned switch, an honest replay of rows that retention had dropped is told "not written", even with `replaying`, though a group has handled them.

- **Promises:** 5 ("not written" is always true), H11, and [rows that retention has dropped](../../docs/named-producers.md#unproved-rows).
- **Trigger:** a relay stores rows 1 to 100 at East, a group handles them, and they expire. A mirror then starts, and the topic is switched. The relay replays the rows at West. It takes no fault.
- **Effect:** `NumberConflictException: not written: number 6 was skipped, or was used for another message`. No replay gets past it. The guide says to send such a row under a higher number, which books it twice, under two IDs.
- **Control:** the same replay at East, with no switch, is confirmed.
- It does not show on a5a6928b, which confirms the replay.

## Cause

A switch carries the name's watermarks over, but the standby's lanes have only what the source retained when the mirror first ran. They begin at offset 0, and have no parents.
So `NumberScan.compare` finds `hasEnded && !isCutShort`, and takes that for proof of absence. Nothing records that the lanes lack the start of the history that the watermarks speak of.

## Fix

Watermarks that go to another site are marked, by a first number of -1. A search that does not find such a name's row answers "unknown", as it does once a parent has been retired.

## Cost

No format changes. After a switch, a number that such a name has skipped fails as unknown, and not as a conflict.

## Test

`DisagreeingCopiesTest.rowsThatExpiredBeforeAMirrorBeganAreNoConflictAfterASwitch`, and [its script](../../testing/repro/suspects/switch-calls-an-expired-row-skipped).
