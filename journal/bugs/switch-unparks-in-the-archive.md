# switch-unparks-in-the-archive

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

If a switch deletes a group while an archive's copier is observing it, the archive forgets that group's parked sub-keys for good, and the restored group skips them.

It breaks H7. A group has parked one order of 10 messages. The topic is switched, and East's archive, the only backup until West has one, is restored. The restore ends with 0, and the group gets 0 of the 10.
It is a race whose window is one round trip in each second. The script widens that with a proxy, which delays the answers of the copiers' seed by 1.7 s. It then showed in 2 of 2 runs on 85eb9420, in all 6 archives. With even round trips of 70 and 200 ms it showed in none of 6. In the control, with the delay and no switch, the group gets all 10. It did not show in one run on a5a6928b.

## Cause

By reading: `Observation.take` gets the directory, and then the reports. If the directory has the group and the lanes no longer do, `isComplete` holds and no cursor lists a parked sub-key. So `update` drops the parked positions, and keeps the offsets that have passed them. Every later manifest of a fenced topic [keeps that state](switch-drops-an-archives-groups.md).

## Fix

An open lane that reports no cursor for a group counts as silent, so the earlier parked positions stay.

## Cost

None.

## Test

`ObservationTest.aLaneThatHasAlreadyDeletedAGroupUnparksNothing`. [Its script](../../testing/repro/copies/switch-unparks-in-the-archive) shows it on real processes.
