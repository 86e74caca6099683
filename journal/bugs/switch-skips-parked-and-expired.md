# switch-skips-parked-and-expired

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

After a planned switch that ends with 0, a group gets a parked sub-key's last 5 messages without its first 10.

It breaks H10 and B10. An archive's copier is down for longer than the retention, so East keeps messages that the standby drops. A new group reads those, and parks one order. The copier is started again, and the topic is switched. The switch deletes the only group that could release the order, and nothing warns. Its dead letters stay in East's dead-letter topic.
In the control the group is made before the standby drops anything, and gets all 15. It showed in 2 of 2 runs on 85eb9420, and also on a5a6928b.

## Cause

`Expired.owedAt` goes only by a newer group's offsets, which pass a parked sub-key's messages. [standby-skips-expired](standby-skips-expired.md), which is marked fixed, says so under its cost, but not that a switch then skips them.
By reading, a seek back does the same, and so does anything else that makes the source keep more than the standby, such as `--retention-bytes` with fewer logs there. The check is also made only once, before the wait for archives, and never if the switch is run again after its fence.

## Fix

A standby [keeps all that its source retains](promotion-skips-expired.md), so it has whatever a new group can read and park.

## Cost

That fix's. It does not bring back what a standby dropped under an older copier: release the parked sub-keys before such a standby's switch.

## Test

`MirrorGapsIT.aPromotionKeepsWhatANewGroupIsOwed`, and [its script](../../testing/repro/copies/switch-skips-parked-and-expired).
