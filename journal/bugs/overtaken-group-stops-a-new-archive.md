# overtaken-group-stops-a-new-archive

- Status: fixed
- Class: Stops
- Found by: a tester (a model)

## How it showed

No archive can begin while a group with a dead-letter topic is overtaken, and the error blames parked sub-keys, of which there are none.

It takes plain use. `archive run` ends with `group analytics may have parked sub-keys whose messages have expired`, and says to release them and see that every node answers. Neither can help. The manual has that refusal only for a parked sub-key, and a restore leaves an overtaken group out anyway.
In the control the group has no dead-letter topic, and the archive begins. It showed in 2 of 2 runs on df795ebf. **It does not show on a5a6928b.**

## Cause

By reading: no lane reports a cursor for an overtaken group, which `Observation.isCompleteFor` takes for silence, since [switch-unparks-in-the-archive](switch-unparks-in-the-archive.md). So `mayHideParked` holds for as long as the group is overtaken.
In a running archive it [brings back expired messages](overtaken-group-revives-expired-messages.md).

## Fix

The logs have forgotten an overtaken group, so it hides no parked sub-key.

## Cost

None.

## Test

`ObservationTest.anOvertakenGroupHidesNoParkedSubKey`.
