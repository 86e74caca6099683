# switch-lacks-what-the-source-retains

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A planned switch ends with 0, and the new site has 0 of the 1,000 messages that the old one keeps without limit.

It breaks H11. While the mirror is down, the retention is raised from 25 s to unlimited. East has dropped nothing. The standby drops its copies by the old setting. The mirror returns, and says that it is 0.0 s behind. After the switch, the tail at East is empty too, so step 2 of the way back would delete the only copy. The one group had handled the messages: what is lost is history, for reads, seeks and new groups. In the control the mirror stays up. It was shown on a5a6928b.

## Cause

The standby went on trimming by the last settings that it was given.

## Fix

A standby's messages age only up to the last time that a mirror said that it had the source's settings (`Lane.agedUntil`). So what it drops had expired by the source's retention of that time.
The word is dated as it is applied, so a copier that freezes between reading the settings and sending it moves that time on by its freeze, once.

## Cost

A standby whose mirror is down frees no more space, and takes none. Each copier writes to each quiet lane every 5 s. With a copier of a5a6928b, a quiet lane keeps its last messages.

## Test

`StandbyTest.nothingAgesWhileNoMirrorFollowsTheSource`. [Its script](../../testing/repro/buckets/switch-lacks-what-the-source-retains) showed it on real processes.
