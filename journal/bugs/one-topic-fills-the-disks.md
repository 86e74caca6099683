# one-topic-fills-the-disks

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

With no default quota, one producer stops every topic.

## Cause

There is no quota by default, and none for a principal (promise 9).

## Fix

In part. Unless it is the cluster's only topic, a topic's writes are refused in a log where it holds eight times the free space. So one that fills the disks stops short of the end, and smaller topics go on.

**Still open:** the threshold goes by size, so a larger topic is refused before the one that is filling the disks; and an owner of several topics takes most of the rest with each. A threshold on growth would mend the first, but a new leader does not know who grew, and would grant the culprit more each time. That needs each topic's allowance to be committed in the log.

## Cost

Defaults: beside other topics, one topic can use 96% of the disks and not all, or 89% if it has lanes in only one of a node's three logs.

## Test

`MajorityAliveTest.oneTopicsProducerStopsNoOtherTopic` passes. `LargerTopicTest` shows what is left.
