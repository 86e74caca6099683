# release-after-a-merge

- Status: open
- Class: Delays
- Found by: a tester of the clients, in the third session

## How it showed

A sub-key was listed as parked in one parent of a merge, while the group had yet to finish the other. Its release was refused with "the group has left lane N", which did not say that it could be released later, or where.

## Cause

A finished parent's list is final, since the child may have been sent it. The child lists the sub-key only once all its parents are finished.

## Fix

In part. The wrong answer is gone: the refusal says that the sub-key is still parked, names the child, and says when to release it there. So what is left is filed as a delay.

**Still open:** no lane takes the release until the group has finished the merge's other parents, and the operator must then repeat it.

**Tried, and undone:** to accept it in the parent. The parent replayed the letters, but the child already held the old list, and parked the sub-key again with none of them counted as replayed. So the answer was false, and a second release would repeat them.
A parent cannot know whether its child has started. The child would have to commit each parent's list as it comes, and not all at once, which changes the rule that keeps a parked sub-key free of gaps. That was not built.

## Cost

None.

## Test

`ReleaseTest.aReleaseThatMustWaitForAMergesOtherParentSaysSo`. `aSubKeyCanBeReleasedWhereItIsListed` is marked.
