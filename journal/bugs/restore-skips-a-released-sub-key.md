# restore-skips-a-released-sub-key

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

A restored group skips a released sub-key's 10 unhandled messages, and gets its 11th, if they had not reached the dead-letter topic.

It breaks H7. The dead-letter topic is at its quota, so a parked order's messages stay in their lane. The order is released, and its handler asks for retries. Eight seconds later the archive is 0.0 s behind, and is restored with status 0. The original group is still owed all 10.
In the control the dead-letter topic has no quota, and the restored group gets all 11. It showed in 2 of 2 runs on df795ebf. The script could not set up on a5a6928b.

## Cause

`Observation.update` only ever raises a group's `handled` offsets. They pass a parked sub-key, which only the list of parked positions protects.
`ReplaySender.unpark` takes the slice back to the first message that was not copied, and the sub-key leaves that list. The manifest then keeps the higher offset, with nothing parked, for as long as the messages are owed. By reading, the same follows if the dead-letter topic's log is down for 3 s during a release.

## Fix

A manifest keeps a position parked until its slice is back at the offset that was archived for it.

## Cost

A restore of that time repeats the sub-key, as it does a parked one. No format changes. Manifests that are already written are not mended.

## Test

`ObservationTest.aReleasedSubKeyStaysParkedWhileItsSliceIsBehindWhatWasArchived`.
