# controller-forgets-a-change

- Status: fixed
- Class: Loss
- Found by: the developer of [released-pledge-returns](released-pledge-returns.md)

## How it showed

One of the controller's three nodes is down. A topic is created, and node 4 acknowledges messages beside one of the other two. Those two then start on snapshots from before the topic.
Node 4 is refused, as in an [uneven backup](uneven-backup.md). Logs that have lost only one disk wait for it, and its messages cannot be read. A lost group, seal, admission or placement does the same.

## Cause

The controller has lost its majority, and with it a change that gave out an ID or a version. Node 4 and its logs remember that meaning, and the controller may have given out another.

## Fix

After two of its replicas have restarted, the controller gives out no ID of a topic or group until every log has reported. A node that knows more offers its directory, and [the controller merges that into its own](../lost-changes.md).

If a log of lanes has lost a seal along with the controller, [it commits that again](seal-lost-with-the-controller.md).

## Cost

While a log waits for a node that has been away since that restart, so do new topics, new groups and seeks.

## Test

`LostChangeTest`, and `LostNewsTest.aLostTopicCostsNoMessageOfAnother`; on real processes, `LostNewsIT`.
