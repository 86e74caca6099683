# overtaken-group-revives-expired-messages

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

While a group with a dead-letter topic is overtaken, a restore of what the cluster retained brings back every message since the next split.

It breaks N69: by default a restore has the messages that the cluster retained. It takes plain use. The group is overtaken, the lane is split, and 1,100 messages are handled and expire. The cluster has none, and the restore has all 1,100.
In the control the group has no dead-letter topic, and the restore has none. It showed in 2 of 2 runs on df795ebf. **It does not show on a5a6928b.**

## Cause

That of [overtaken-group-stops-a-new-archive](overtaken-group-stops-a-new-archive.md): `Observation.mayHideParked` always holds, so no sealed lane is ever marked as expired. By reading, `archive expire` then deletes nothing from that split on, and manifests keep every lane.

## Fix

The same as that bug's.

## Cost

None.

## Test

`ObservationTest.anOvertakenGroupHidesNoParkedSubKey`.
