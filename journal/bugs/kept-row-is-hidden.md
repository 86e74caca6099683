# kept-row-is-hidden

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After a rollback undoes a split, `group describe` hides the parent's row of a parked sub-key, so its release gives newer messages and leaves older ones parked.

Five nodes, with default settings. A lane with parked sub-keys splits, and two of its log's disks go back. It saves `after`, and is sealed again. Its child, in an intact log, then saves `last`.
The sub-key is listed once, in the child. Its release gives `first, last`. Only then does the parent's row appear, and a second release gives `first, after`.

Both were acknowledged after the rollback, so that breaks B9 and G9.4. Step 5 of recovery.md relies on the sub-key being listed in two lanes, which it never is. It was not tried on a5a6928b.

## Cause

The parent keeps its row (`keepsParked`) under the same ID as the child's, and `GroupLag.of` lists only the last row of each ID. So `group release` can only choose the child's, and nothing makes that wait for the parent's.
[one-parked-id-inherited-twice](one-parked-id-inherited-twice.md) also needs a second split.

## Fix

A parent's row is left out only if a later lane has all its letters (`ParkedRows`). Parents are listed first, and `group release` takes the first row.

## Cost

The letters that the two rows share come twice. The cluster does not enforce the order: a program that names the child's lane can still release that row first.

## Test

`ParkedRowsTest`, and [its script](../../testing/repro/suspects/kept-row-is-hidden).
