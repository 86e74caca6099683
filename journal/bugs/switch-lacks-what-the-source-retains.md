# switch-lacks-what-the-source-retains

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A planned switch ends with 0, and the new site has 0 of the 1,000 messages that the old one keeps without limit.

It breaks H11. While the mirror is down, the retention is raised from 25 s to unlimited. East has dropped nothing. The standby drops its copies by the old setting. The mirror returns, and says that it is 0.0 s behind. After the switch, the tail at East is empty too, so step 2 of the way back would delete the only copy. The one group had handled the messages: what is lost is history, for reads, seeks and new groups. In the control the mirror stays up. It was shown on a5a6928b.

## Cause

The standby trims by the last settings that it was given. `Switchover.catchUp` compares only watermarks. `Expired.owedAt` looks at dropped messages only for groups that are newer than the mirror.

## Fix

None yet. Let a standby trim only what its source has trimmed. Or refuse a switch while the source has messages within its retention that the standby has dropped.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/buckets/switch-lacks-what-the-source-retains).
