# hole-on-a-full-disk

- Status: fixed
- Class: Stops
- Found by: a tester's reading of the fix of [repairs-fill-the-disk](repairs-fill-the-disk.md)

## How it showed

A replica on a full disk never fetched a segment that it lacked, or one that was damaged if its peers' copy was a byte larger. A group that waits at such a hole lets nothing be trimmed, so the disk may stay full.

## Cause

A repair could keep nothing of the reserve.

## Fix

Repairs may keep up to half of the reserve. The rest is left for the deletes and rewrites that free space. A follower that has [deferred segments](full-follower-and-a-lost-one.md) keeps none: no group waits for it.

## Cost

After such repairs, a full disk has as little as half of its reserve.

## Test

`TightDiskTest.aHoleIsFilledOnAFullDisk`.
