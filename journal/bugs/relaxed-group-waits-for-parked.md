# relaxed-group-waits-for-parked

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

In a group that is not strict, a child waits for its sibling's range.

Trigger: any sub-key is parked in the parent, and another range of it is stuck or behind.

## Cause

While anything was parked, every child waited for the whole parent, so that the list of parked sub-keys which it inherited was final.

## Fix

Only its own range's part of the list need be final. The parent refuses to release a sub-key once the child that owns it has nothing more to wait for (`Lane.hasPassedOn`), and stops listing it once that child has committed it.

## Cost

A log that an earlier version wrote may hold such a release. If it is replayed after the upgrade it does nothing, and must be given again in the child.

## Test

`RelaxedWithParkedTest`.
