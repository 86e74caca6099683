# no-quota-by-principal

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

One owner can take all lanes or groups, and idle groups slow other topics. With each of its topics it can take [most of the free disk space](one-topic-fills-the-disks.md) that is left.

## Cause

Topics, lanes and groups are limited for the cluster, and memory and disk for each topic. Nothing records whose a topic is.

## Fix

None yet. The directory would have to record each topic's owner, which changes its format, and the limits would need a setting: an equal share alone would refuse a cluster's only tenant its 20,000 lanes. d4f5477 has both (`Ownership`, `Quotas`). Requests, relays and tunnels are already shared by principal, and hot lanes have a [reserve](splits-by-hand.md) that no command can take.

## Cost

None yet.

## Test

`GreedyOwnerTest`, for lanes. Nothing shows the idle groups yet.
