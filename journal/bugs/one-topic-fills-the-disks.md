# one-topic-fills-the-disks

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

With no default quota, one producer stops every topic. A first fix refused topics by their size, and so a larger topic before the one that was filling the disks.

## Cause

There is no quota by default (promise 9).

## Fix

In part. Unless it is the cluster's only topic, a topic is *large* in a log where it holds eight times the free space. The log then commits its size as a baseline (`Baselines`), and it may outgrow that by an eighth of the free space. So one that fills the disks stops short of the end, smaller topics go on, and so does a larger one that has stopped growing. The baseline follows a topic down, and ends when it is no longer large. A new leader grants nothing afresh.

**Still open:** retention trims whole runs, so a steady topic's size is a sawtooth one segment high. If the culprit leaves under eight segments free, as it does of less than about 4.5 GiB, that is more than the allowance, and the steady topic is refused until it is trimmed by age. A tester showed it on real nodes. Not tried: a baseline at the top of the tooth, with the culprit stopped early enough to leave a segment for each such topic.

An owner of several topics can still take most of the rest with each: that is [no-quota-by-principal](no-quota-by-principal.md).

## Cost

Defaults: beside other topics, one topic can use 97% of the disks and not all, or 90% if it has lanes in only one of a node's three logs. Format: a new command, and a list at the end of a checkpoint, both written only once a topic is large.

## Test

`MajorityAliveTest.oneTopicsProducerStopsNoOtherTopic`, `LargerTopicTest`. `FewSegmentsFreeTest` shows what is left.
