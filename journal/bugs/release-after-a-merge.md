# release-after-a-merge

- Status: fixed
- Class: Delays
- Found by: a tester of the clients

## How it showed

A sub-key was listed as parked in one parent of a merge, while the group had yet to finish the other. Its release was refused with "the group has left lane N", which did not say that it could be released later, or where.

## Cause

A finished parent's list is final, since the child may have been sent it. The child lists the sub-key only once all its parents are finished.

## Fix

A child that is still waiting commits the lists of the parents that are finished (`Inheritance.proposeEarly`), as it already did when it had no room for all. The sub-key is then listed there, and can be released and replayed.
Its live messages still wait for every parent.

**Tried, and undone:** to accept the release in the parent. The parent replayed the letters, but the child already held the old list, and parked the sub-key again with none of them counted as replayed.

## Cost

One more commit. A list goes early only if it fits in its parent's equal share of the child's 12 MiB, so that [parked-too-much](parked-too-much.md) comes no sooner. A larger one waits as before.

## Test

`ReleaseTest.aSubKeyCanBeReleasedWhereItIsListed`.
