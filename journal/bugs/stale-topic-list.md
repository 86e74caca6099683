# stale-topic-list

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A node on an old copy of its disk lists its old topics as current.

## Cause

`Snapshot.take` begins with `Admin.cachedCluster`, and nothing says that the copy may be old.

## Fix

None yet.

## Cost

None yet.

## Test

`OldCopyIT`.
