# one-topic-fills-the-disks

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

With no default quota, one producer stops every topic. A first fix refused topics by their size, and so a larger topic before the one that was filling the disks.

## Cause

There is no quota by default (promise 9).

## Fix

Unless it is the cluster's only topic, a topic is *large* in a log where it holds eight times the free space. The log then commits its size as a baseline (`Baselines`), and it may outgrow that by an eighth of the free space. So one that fills the disks stops short of the end, smaller topics go on, and so does a larger one that has stopped growing. The baseline follows a topic down, and ends when it is no longer large. A new leader grants nothing afresh.

Retention trims whole runs, so a steady topic's size is a sawtooth one segment high, which on small disks was more than that eighth. So a topic that has been trimmed may also grow back by a segment. To leave room for that, a topic of over one segment is large at eight times what is free beyond three segments for each of a node's replicas.

What is free is judged by the log's two roomiest disks. It used to be capped by the leader's own, so a leader with the only small disk refused a topic, and never became full enough to hand over. `RepairsFillTheDiskIT` showed that once more room was kept.

An owner of several topics could still take most of the rest with each: that was [no-quota-by-principal](no-quota-by-principal.md).

## Cost

Defaults: beside other topics, one topic can use 97% of the disks and not all, or 90% if it has lanes in only one of a node's three logs. It also leaves up to 576 MiB more, so a topic whose retention only just fitted a disk may now be refused before it reaches that size, or after a quiet spell. Format: a new command, and a list at the end of a checkpoint, both written only once a topic is large.

## Test

`MajorityAliveTest.oneTopicsProducerStopsNoOtherTopic`, `LargerTopicTest`, `FewSegmentsFreeTest`. The tester's run on real nodes now saves every payment.
