# standby-rows-fill-the-heap

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** a principal has only `administer team-*`, and quotas of 1 MiB and 2 lanes. It creates `team-x.standby-00000001`, and calls `Admin.writeStandby` with copies that have no records, each from another `source`, 4,000 to a call.
- **Effect:** after 50 calls, another principal's new named producer is shut out of that log: 29 of 100 sends waited over 10 s, in 5 runs of 5. After 760 calls, 120 MB of ordinary sends to another topic fail, in 3 runs of 3. In both runs that waited, two of the three nodes ended with `OutOfMemoryError`. A restart was not tried.
- **Control:** the same calls with one `source` harm nothing.
- **Cause:** each copy commits a row of watermarks that no limit counts and that never expires (`StandbyLanes.java:37`, `118`; `WatermarkTable.java:106`). It costs 0 bytes of quota (`StandbyWrite.java:13`), and `StandbyIntake.java:143-152` checks no room. The rows do count against everyone else (`NameQuota.java:41`).
- **Fix to try:** refuse a copy that adds a row or a mark once the standby's owner is at its ceiling of names, and count the rows for that owner.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/standby-rows-fill-the-heap).
