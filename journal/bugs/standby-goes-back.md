# standby-goes-back

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After two of a standby's disks go back, its mirror goes on past a gap, and says that it is 0.0 s behind.

It breaks H9 and N3. The standby saved 200 copies, the source's lane was split, and two of the standby's disks went back to before those. The source lost nothing, and acknowledged 400 more of the same sub-keys.
The standby then had 0 of the 200, and all 400 that follow them. The copier ran on with no warning. A planned switch refused, and advised starting a copier. `mirror promote --force` ended with 0, and left a gap in every sub-key.
It showed in 2 runs of 2, and also on a5a6928b. With no rollback the standby has all.

## Cause

`StandbyLanes.copy` finds a gap only within one lane of the source, and only if `copy.from() > 0`. That a child's parents were copied whole is known only from the progress of the mirror's group, at the source.
Nothing compares that progress with the standby's watermarks until a switch. So it needs children that had no copies before the rollback. By reading, a quiet lane also stays short unnoticed.

## Fix

A copier compares its group's committed progress with the standby's watermarks, twice a second and before each lane's first batch. If the standby lacks any of that, the copier ends, and says to replace it. So the standby stays a prefix.

## Cost

One survey of both sites for each batch that begins a lane, which waits for any log that is silent. A parent whose log is silent, or that has been retired meanwhile, is not checked before its child.

## Test

`MirrorGapsIT.aStandbyThatHasGoneBackGetsNoChildOfWhatItLost`, and [its script](../../testing/repro/suspects/standby-goes-back).
