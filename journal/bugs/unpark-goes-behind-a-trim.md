# unpark-goes-behind-a-trim

- Status: fixed
- Class: Crashes and holes
- Found by: the simulator, in 4,000 fresh seeds on d956c5a0

## How it showed

A leader stopped with `the offset is in the lane: 484 against 3299`, as a released sub-key went live again. The group's committed cursor was then below the lane's start, so by reading every later leader would stop too.

## Cause

A replay that waits in vain for a copy goes back to the lane for the rest. `ReplaySender.unpark` chose that offset before it recalled the slice. Meanwhile the row's offset moved on, and retention trimmed the lane up to it.

## Fix

The offset is chosen as the command is proposed, so any later trim is checked against it. If the row has gained letters, the replay goes on. A cursor that is already below its lane's start is not mended.

## Cost

None was measured.

## Test

`ReleaseTest.aReleaseGoesBackForNothingThatIsTrimmedMeanwhile`. Seed 91002816 first showed it.
