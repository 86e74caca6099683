# standby-skips-expired

- Status: fixed
- Class: Wrong answers
- Found by: an independent review

## How it showed

Each site was one real node. In each case the planned switch ended with status 0.

| at the source | the group, at the new site |
| --- | --- |
| A sub-key was parked, and its first message had expired, before the mirror began | It got the second message without the first. The switch had deleted the only group that could release that. With nothing expired, it got both |
| A group was overtaken before the mirror began | It read 100 messages past its gap |
| A stopped archive held 100 messages past their retention. The standby dropped them, and then a group was created | It got 100 of the 200 that it was owed |

The runbook for a disaster had a gap too. It started the producers, and replayed the outboxes afterwards. A named producer's newer rows then made the older ones conflicts: 15 of 20 rows were stored, and all 20 in the other order.

## Cause

The mirror assumed that whatever a group is owed is still in the source's lanes when the mirror begins, and that the standby keeps whatever the source does.

## Fix

`Expired` refuses a new mirror in the first two cases. In the third, a switch waits until each group that is newer than the mirror has passed every message as old as one that the standby has dropped. The runbook's steps are exchanged.

A standby [now keeps all that its source retains](promotion-skips-expired.md), so the third case needs an older copier.

## Cost

Both checks may refuse a group that would have skipped nothing. The second compares the sites' clocks, and takes a message that has been parked for one that was passed.

## Test

`MirrorGapsIT`, with `-Dbraid.slow=true`.
