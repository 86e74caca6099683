# standby-passes-the-quota

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** `Admin.writeStandby` is given `Ids.of(0, log)` as its `lane`, and the real lane in each write.
- **Effect:** all 30 MB that were offered were stored, under a quota of 1 MiB. 2 runs of 2. **Control:** with the real lane, it stops at 3 MB.
- **Cause:** the quota's topic comes from that argument, and is 0 for an unknown lane (`RuleAuthorizer.java:318`, `338`).
- **Fix to try:** find the topic by the name that was authorized.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/standby-passes-the-quota).
