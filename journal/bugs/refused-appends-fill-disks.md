# refused-appends-fill-disks

- Status: open
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Appends that are refused once committed escape the quota, fill every disk, and outlive the topic.

## Cause

A client that may write to one topic, which has a quota, sends appends whose sequence numbers are out of order. Another topic has a trickle in the same log.

`Intake.admit` proposes them, so they are written on every replica, and only `Lanes.apply` refuses them. They are in no run. So `TopicQuotas.count` forgets them each second, and `Compactor.measure`, which counts garbage by the rows of the index, sees none. They fill the disks, every topic's writes are refused, and deleting the client's topic frees nothing: they stay for as long as the other topic's messages do.

## Fix

None yet.

## Cost

None yet.

## Test

`RefusedAppendsFillDisksTest`.
