# standby-overtakes-a-group

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** H14, H17.
- **Trigger:** the mirror is down for longer than a group's `--max-lag` and the retention. At the source the group always keeps up.
- **Effect:** it is overtaken at the standby, for good, while `mirror status` says 0.0 s behind. A switch refuses. After a promotion its worker ends with 1, and gets 0 of 100 new messages. Its progress is gone, so it can only be sought.
- **Runs:** 2 of 2. **Control** (restarted at once): switched, 100 of 100.
- **Cause:** the broker's `LaggingGroups.java:49` enforces limits on a standby, whose last round of messages stays unhandled while no tracker runs.
- **Fix:** enforce no limit on a standby, and let `Settings` carry the source's overtaken state.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/standby-overtakes-a-group).
