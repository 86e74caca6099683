# release-after-a-merge

- Status: fixed
- Class: Wrong answers
- Found by: a tester of the clients, in the third session

## How it showed

A sub-key was listed as parked in one parent of a merge, while the group had yet to finish the other. Its release was refused with "the group has left lane N", which did not say that it could be released later, or where.

## Cause

A finished parent's list is final, since the child may have been sent it. The child lists the sub-key only once all its parents are finished.

## Fix

The refusal says that the sub-key is still parked, names the child, and says when to release it there. To accept the release in the parent would change a list that the child may already hold.

## Cost

None. The release still has to wait for the other parents.

## Test

`ReleaseTest.aReleaseThatMustWaitForAMergesOtherParentSaysSo`.
