# one-topic-fills-the-disks

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

With no default quota, one producer stops every topic.

## Cause

There is no quota by default, and none for a principal (promise 9).

## Fix

None yet.

## Cost

None yet.

## Test

`MajorityAliveTest.oneTopicsProducerStopsNoOtherTopic`.
