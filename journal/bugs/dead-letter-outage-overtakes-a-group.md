# dead-letter-outage-overtakes-a-group

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Loss.** N34 ("an outage of nodes stops no group that keeps up").
- **Trigger:** a group with a limit on lag has one parked sub-key, which still gets messages. Two of five nodes are paused for longer than the limit and the retention (10 s here). That stops the *dead-letter* topic's log, but not the topic's.
- **Effect:** the group, never 100 ms behind, is stopped as `OVERTAKEN`. After a seek to the beginning, 256 of 600 sound payments never came.
- **Runs:** 2 of 2. **Control** (the same outage, and the parked sub-key is quiet): 0 of 600.
- **Cause:** `retention/LaggingGroups.isOverLimit` goes by `Cursor.offset()` (`lane/Lane.java:246`), which stands still at the first message that is not yet a dead letter. By reading, the same follows from any wait that is the cluster's: for a parent's log, a dead-letter topic's quota, or, after a seek, any log at all.
- **Fix:** report no group while its delivery waits for another log, and count its limit from the end of that wait.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/dead-letter-outage-overtakes-a-group.sh).
