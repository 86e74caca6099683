# stale-node-makes-a-read-skip

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A read that asks a cut-off node for the lanes calls retained messages expired, and its bookmark passes them for good.

It breaks H2 and N3, with one fault and no lost disk. Node 3 is cut off from its peers, but not from clients. Meanwhile a lane is split and retired, and its two children are merged with its sibling. A group keeps all their messages.
`read --seeds` with node 3 then gives 600 of 1,000 and ends with 0, saying only that earlier ones may have expired. With a bookmark it says `lane 60003, offsets 0 to 349: they expired before they were read`, which is false.
After the cut is mended, that bookmark never gives the 400, though a new read does. It showed in 2 runs of 2. With no cut, each read gives 1,000.

The node's directory must be older than the retirement, so the script has a short retention. On a5a6928b the script passes, because a read through that node reaches no leader, and fails.

## Cause

`LiveLanes` starts from `cachedCluster()`, and finds other lanes only as the children of lanes that answer. A retired lane names none, so its children are never asked about.
The merge's child is found through the sibling, so `ownEveryPosition` holds. `isAbsent` then takes that child's other parents for retired, though nobody has said so, and `LiveReader.read` marks them as finished.

## Fix

A read starts from the controller's directory. That may be behind too, so a parent that no directory named is asked whether it is retired. If it is not, the read looks it up again, or fails.

## Cost

A read needs the controller.

## Test

`LiveLanesTest`. [Its script](../../testing/repro/suspects/stale-node-makes-a-read-skip).
