# refused-appends-fill-disks

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

Appends that are refused once committed escape the quota, fill every disk, and outlive the topic.

## Cause

A client that may write to one topic, which has a quota, sends appends whose sequence numbers are out of order. Another topic has a trickle in the same log.

`Intake.admit` proposes them, so they are written on every replica, and only `Lanes.apply` refuses them. They are in no run. So `TopicQuotas.count` forgets them each second, and `Compactor.measure`, which counts garbage by the rows of the index, sees none. They fill the disks, every topic's writes are refused, and deleting the client's topic frees nothing: they stay for as long as the other topic's messages do.

## Fix

A segment's index lists, for each lane, the bytes that are in no run (`OpenSegment`). The compactor counts them as garbage if they are over an eighth of the segment, and otherwise once their lane's messages go or its topic is deleted. The leader counts them against the topic's quota for 90 to 180 s (`RefusedBytes`).

## Cost

Format: an index file may have rows for segment number 0, which the version before takes for garbage too. Segments that it closed have no such rows, and keep their refused appends until they are next rewritten. A topic near its quota is held back for up to three minutes by its own duplicates. A new leader forgets that count. Deleting a topic rereads the table of every index.

## Test

`RefusedAppendsFillDisksTest`.
