# splits-by-hand

- Status: fixed
- Class: Crashes and holes
- Found by: an independent review of c79de7e

## How it showed

A topic's owner splits it until nodes run out of heap, again at every restart.

## Cause

`Decisions` limits only starting lanes, and `SplitPolicy.isAllowed` only automatic splits. `ManualSeals.planFor` and `SplitPolicy.byHand` check neither. A leader keeps a `Meter` of about 20 KB for each open lane.

## Fix

One capacity (`LaneCount`) now holds whatever adds a lane or a cursor: a new topic, a new group, a split and a move. It counts the lanes that exist, sealed ones included, and not only starting ones. `LaneRoom` checks a command against the cluster, and against its own log too, since the directory hears of no seal while the controller is down. A full log declines other logs' children.

Hot lanes have a reserve of a quarter more, which no command can take. A topic may split into it only while it leaves as much as it has taken, so the greediest stops first.

## Cost

API: a split or move by hand, a new topic or a new group is refused as `INVALID` when the lanes are used up, and sealed lanes that still hold messages count. A merge is never refused. A topic with hundreds of groups stops splitting sooner than 2,048 lanes. Each reservation counts its log's lanes.

## Test

`SplitsByHandIT`, on real processes; `LaneCapacityTest`, for groups, for splits asked for at once, and for a sale in a full cluster.
