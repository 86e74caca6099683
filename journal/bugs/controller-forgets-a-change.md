# controller-forgets-a-change

- Status: open
- Class: Loss
- Found by: the developer of [released-pledge-returns](released-pledge-returns.md), in the fourth session

## How it showed

One of the controller's three nodes is down. A topic is created, and node 4 acknowledges messages beside one of the other two. Those two then start on snapshots from before the topic.
Node 4 is refused, as in an [uneven backup](uneven-backup.md). Logs that have lost only one disk wait for it, and its messages cannot be read. A lost group, seal, admission or placement does the same.

## Cause

The controller has lost its majority, and with it a change that gave out an ID or a version. Node 4 and its logs remember that meaning, and the controller may have given out another.

## Fix

A node now gives way if the controller lost nothing of that kind. For the rest nothing was built. Once the controller has used an ID again, the two histories cannot both be kept, and it cannot know that it should wait.
Until then it could take the node's directory, but a restore that was meant [looks the same](node-newer-than-the-backup.md), and must not.

No offset is used twice, and the node deletes nothing. **Do not empty its folder, or vouch for its peers.** No command reads it.

## Cost

None.

## Test

`LostNewsTest.aLostTopicCostsNoMessageOfAnother`, marked.
