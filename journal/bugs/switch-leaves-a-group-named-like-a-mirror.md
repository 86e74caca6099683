# switch-leaves-a-group-named-like-a-mirror

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

A relaxed group called `mirror-20270108` is left out of a restore with no warning, and out of a switch with one.

It breaks H6, H7 and H14, and was one of [the leads](../leads.md). `Admin.ensureGroup` still made such a group. It is owed 1,000 messages. `archive restore --messages unhandled` ends with 0, and the group gets 0 of them. A planned switch ends with 0, and names the group only afterwards, as another mirror's.
In the control the group is called `mirror-ledger`. It showed in 2 of 2 runs on df795ebf, and also on a5a6928b.

## Cause

`CopyKind.of` takes any relaxed group of that form for a mirror's, as [group-named-like-a-copier](group-named-like-a-copier.md) admits.

## Fix

`Admin.ensureGroup` refuses the name, as a worker does, so only an older client can make such a group.

One that exists is stored just as a mirror's is. But a mirror's copiers give their name as they join, in every release. So a standby and an archive now leave such a group out only on that proof, and otherwise copy it as any other. A mirror knows its own group, and remembers the proof of another's while it runs. A switch and a restore name each group that they copied in doubt.

The first version never deleted a follower once the proof came, since `Settings` asked only whether the source had a group of that name. It now asks whether the source has one that is followed.

To refuse instead would stop a restore in a disaster, and a forced promotion cannot ask the source at all.

## Cost

That name is refused. A stopped mirror's group may be copied, and then holds the new topic's retention until it is deleted, as it held the old one's. It shows there as a mirror that is behind.
While a topic has a group in doubt, each copier of a mirror asks every node of the source for its report in each round. `Admin` has two more methods. Older copiers still leave the group out. The load of those reports was not measured.

## Test

`CopiedTopicIT`; and in `TrackerIT`, `noNewGroupPassesForAMirrors`, `anOlderGroupThatIsNamedLikeAMirrorsIsFollowed` and `anotherMirrorsGroupIsFollowedOnlyUntilItsCopierIsSeen`.

In one run of [its script](../../testing/repro/standbys/switch-leaves-a-group-named-like-a-mirror) after the fix, the restored group got 1,000 of 1,000 messages, and the switch copied it. Both warned of the doubt.
