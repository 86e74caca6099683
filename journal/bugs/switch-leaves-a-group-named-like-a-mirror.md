# switch-leaves-a-group-named-like-a-mirror

- Status: open
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A relaxed group called `mirror-20270108` is left out of a restore with no warning, and out of a switch with one.

It breaks H6, H7 and H14, and was one of [the leads](../leads.md). `Admin.ensureGroup` still made such a group. It is owed 1,000 messages. `archive restore --messages unhandled` ends with 0, and the group gets 0 of them. A planned switch ends with 0, and names the group only afterwards, as another mirror's.
In the control the group is called `mirror-ledger`. It showed in 2 of 2 runs on df795ebf, and also on a5a6928b.

## Cause

`CopyKind.of` takes any relaxed group of that form for a mirror's, as [group-named-like-a-copier](group-named-like-a-copier.md) admits.

## Fix

In part. `Admin.ensureGroup` now refuses the name, as a worker does, so only an older client can make such a group.

A group that exists was made by the same request as another standby's mirror, and is stored alike, so nothing tells them apart. To copy both would leave a group with no worker at the new site, which would hold its retention for good.

## Cost

That name is refused. `Admin` has one more method, for mirrors.

## Test

`TrackerIT.noNewGroupPassesForAMirrors`, and the marked `anOlderGroupThatIsNamedLikeAMirrorsIsFollowed`.
