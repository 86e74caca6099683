# empty-hold-overtakes-a-group

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Loss.** G1.16 and topics.md: a group is overtaken only "when retention would drop a message that the group has left unread". It is a remainder of replay-gets-a-group-overtaken.
- **Trigger:** a group passes, and has a limit on lag. A released dead letter keeps failing, and its lane splits. The group is owed no message of the topic itself.
- **Effect:** it is stopped as `OVERTAKEN`. After a seek to the beginning, 106 of 500 sound payments never came.
- **Runs:** 2 of 2. **Control** (no split): it runs on, and misses none.
- **Cause:** the child's held slice stays at offset 0 (`HeldSender.pump`), so `Lane.runOwedTo` counts every run of the child as owed.
- **Fix:** let a held slice pass offsets that hold nothing for it, as `ReplaySender.passEmptyOffsets` does.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/empty-hold-overtakes-a-group.sh).
