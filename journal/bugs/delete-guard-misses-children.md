# delete-guard-misses-children

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Loss. **Promises:** O14.2, N3.
- **Trigger:** two nodes of five are cut off from the controller's three. A lane that holds nothing yet is split there, and its children save 100 messages. The topic has no group. Then `topic delete`, without `--force`.
- **Effect:** `topic list` shows 0 messages, with no `or more`. The guard lets the delete through. That fails as unavailable and takes effect, and all 100 are gone.
- **Runs:** 2 of 2. One cut link among three nodes did not show it (0 of 2). **Control:** with no split, the delete is refused.
- **Cause:** `TopicRow.java:31` counts only the directory's lanes, and `Snapshot.java:235` does not notice a sealed lane whose children the directory lacks. `GroupLag.java:93` does both.
- **Fix:** count over `laneIdsOf`, and set `partial` by `GroupLag`'s test.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/record/delete-guard-misses-children).
