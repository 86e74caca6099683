# release-at-a-quota

- Status: fixed
- Class: Stops
- Found by: seed 9,002,524, on 73131e1f

## How it showed

The disks were small, and a parked sub-key had a sale. Its dead letters grew to [the topic's share of the disks](../../docs/topics.md), and their log refused more.
An operator released three sub-keys that still had messages to copy. Each replayed the dead letters that it had, and then stayed `REPLAYING` for the rest of the run. Two were in sealed lanes, so the group also read none of those lanes' children.

Nothing was lost. When the disks were given more room 30 s into the stop, the same seed passed every check.

## Cause

Workers drop a parked sub-key's messages, and the slice moves past them. From then on they reach the group only by way of the dead-letter topic, even after a release. `DeadLetterWriter` retries a refused append for ever.
A dead-letter topic keeps everything, so a replay frees no room. A quota that an operator has set has the same effect.

## Fix

A replay that has delivered all its dead letters, and has waited 3 s for more, ends. In the same command its slice goes back to the first message that was not copied, which retention has kept. The rest then come from the lane, sealed or not, and need no room.

Exempting a released sub-key from the limit would have let its whole backlog onto disks that are nearly full. A bounded allowance would have left the stop for any larger backlog.

**Cost:** those messages are never in the dead-letter topic. No format changed.

## Test

`ReleaseTest.aReleaseNeedsNoRoomForMoreDeadLetters`, and `norInASealedLane`.
