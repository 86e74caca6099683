# merge-spreads-an-outage

- Status: open
- Class: Delays
- Found by: `./braid bench chaos --minutes 15 --seed 80551`, on f3377538
- Summary: If a log loses its majority as it merges a split key, writes to the merging lanes in healthy logs wait until it is back
- Fix: argued

## How it showed

A zone was down when another node restarted, so four logs of seven had no majority for 15.8 s. A write to one of the other three logs waited 14.9 s, until that outage ended. Nothing was lost.

## Cause

Under a second into the outage, the leader of one of those four logs, which had not yet noticed it, began to merge a split key's lanes. That freezes the key's lanes in other logs, and the write's position lay in the merged range.
A frozen lane waits until the merge's home log commits it or calls it off, and that needs a majority. [Promise 7](../../docs/guarantees.md#7-owned) admits this wait. But promise 5 gives 5 s whenever two of a log's replicas run.

## Why it is open

A log that cannot reach the home log cannot know whether the merge was committed. If it was, the child may be taking writes, so a parent that thawed by a timeout could reorder them.
A leader now commits an entry before it freezes anything, which would have spared this write. That costs a merge one commit, during which nothing waits. What is left is a majority that is lost in the two commits for which the lanes are frozen.

## Test

`InterruptedMergeTest.aHomeLogsOutageHoldsNoWriteToAnotherLog`. It failed on seeds 1 to 3, and its control, with no merge, passed. `aLeaderThatHasJustLostItsMajorityFreezesNothing` guards the first case.
