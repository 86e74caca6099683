# gives-way-with-a-lost-topic

- Status: open
- Class: Wrong answers
- Found by: a tester of the fix of [released-pledge-returns](released-pledge-returns.md), in the fourth session

## How it showed

A topic was created, and within a second every node lost its power. Two of the controller's nodes then started on snapshots, and another topic was created.
When node 4 returned, that topic, to which nothing had been sent, delivered 76 messages of the lost one. With no new topic, the controller's leaders stopped in turn.

## Cause

Node 4 should be [refused](controller-forgets-a-change.md), but is judged by its saved directory, which was up to a second old. Its logs had adopted the topic at once, and the controller gave the same IDs out again.

## Fix

In part. A node now saves its directory as soon as the catalog changes. In simulation the power must then go within 8 ms of the topic's creation, where 50 ms was soon enough before.

**Still open:** a follower can acknowledge before it has saved that directory, or has even heard of it. To close that, a log's adoption would have to name the controller's term. That changes a format, and there was no time for it.

## Cost

Each node syncs its directory once for each change of the catalog, and no longer once for those of a whole second. Splits and merges are not such changes. It was not timed.

## Test

`UnsavedChangeTest`, with what is left marked. On real processes, `gives-way-with-a-lost-topic.sh`.
