# unnamed-witness

- Status: fixed
- Class: Stops
- Found by: seed 700220 at 5e4459dc

## How it showed

A log had two running replicas and no leader, and neither said why. Deleting a topic waited for that log for ever.

## Cause

A leader's last entry had reached one follower, and not its own disk. It restarted, heard of the entry, and so would elect no log without it. That follower was then destroyed. This is [restart-beside-an-outage](restart-beside-an-outage.md), which a vouch ends. But only a replica that had joined on a pledge named the witness that it waited for, so nobody knew to vouch.

## Fix

Any voter that has no leader, and lacks what only one silent witness has, names that witness (`RestartCheck.describeCatchingUp`). The stop itself remains: the disk cannot tell that it never synced the entry.

## Cost

None.

## Test

`RestartTest.aReplicaNamesTheLostWitnessThatAloneHadAnEntry`.
