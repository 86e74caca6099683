# switch-strands-an-archive

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Loss.** H3, H11, N5.
- **Trigger:** a planned switch while the archive is further behind than the retention, here because its volume is read-only.
- **Effect:** the switch ends with 0, though the standby has dropped what East holds for the archive. East's copier then ends at every start with `there is no topic 'payments'`, and East's "tail" is empty. After step 2 of the way back, 1,000 of 1,000 acknowledged messages are nowhere. After any switch, a restarted copier cannot finish East's archive.
- **Runs:** 2 of 2. **Control** (volume mended first): none lost.
- **Cause:** `Opening.java:35` finds the topic by its plain name. `SiteTopic.java:73` hides archives' groups from `Switchover.rehearse`.
- **Fix:** find the topic by the archive's identity, whatever its role. Let a switch wait for archives as for groups with workers.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/switch-strands-an-archive).
