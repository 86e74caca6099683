# stale-topic-list

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A node on an old copy of its disk lists its old topics as current.

## Cause

`Snapshot.take` begins with `Admin.cachedCluster`, and nothing says that the copy may be old.

## Fix

A `Snapshot` knows whether the controller's leader has confirmed its directory. If not, the commands that show it still print what the node has, since that is when it is most needed, but then say that it may be out of date, and end with 1. Health, `top` and the console list that as a problem, and a name that the copy lacks is "not known", and not said to be absent.

## Cost

While the controller has no leader, `topic list`, `topic describe`, `group list`, `group describe`, `lane tree` and `key hot` end with 1.

## Test

`OldCopyIT`, cases `only` and `beside`.
