# no-quota-by-principal

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

One owner could take all lanes or groups. With each of its topics it can take [most of the free disk space](one-topic-fills-the-disks.md) that is left, and its idle groups slow other topics.

## Cause

Topics, lanes and groups were limited for the cluster, and memory and disk are limited for each topic. Nothing records whose a topic is.

## Fix

In part. A principal now holds the topics and groups that the access rules would let it create (`Tenant`), so nothing need be recorded. It may have eight ninths of the topics, lanes, groups and cursors that the others leave, as with connections. The controller checks that as it decides each command, and a leader for splits and moves by hand. Whoever administers `*` has no share, and nor has a sale's split.

Idle groups behind a seal cost each commit the cube of their number: the leader tried every group's questions about the parent once for each group, and searched a list for each. A hundred of them made it allocate 5.5 GB a second. It now tries each question once, and that is 72 MB.

**Still open:** disk space and deduplication are shared by topic, so an owner of several gets several shares. A leader would have to add up a principal's topics, and the rules may give one topic to many principals. Each idle group still costs a visit to each of its lanes in each tick.

**Also open:** a group counts against every principal whose rules would let it create that group. So once a consumer has taken all that it can, the topic's owner, or an auditor with `consume * group *`, is refused its first group on any topic, though a ninth of the cursors are free. The refusal does not say whose groups fill the share. That stops new groups, as it did before there were shares. Whoever administers `*` can still create them. A fix must record who created each. Charging a group only to the narrowest rule that covers it would not do, since a principal with a wide rule could then fill everyone's share.

Both need an owner in the directory, and a quota for each owner. That is a feature, and was not built.

**Tried, and undone:** to let a topic's first group ignore the share. The marked cases of overlapping rules then pass, but the same principal is still refused on a topic that has one group, so it mends the test and not the bug. Nothing was tried for disks or idle groups.

## Cost

API: a principal that does not administer `*` is refused as `INVALID` a ninth sooner. On three nodes it can still create 20,000 lanes.

## Test

`GreedyOwnerTest` passes but for its marked cases. `LargerTopicTest.aLargeTopicIsWritableBesideAnOwnerOfSeveral` shows what is left of the disks. `GreedyOwnerTest.norUseUpTheShareOfAnotherPrincipal` shows the overlapping rules. `IdleGroupsTest` holds their cost behind a seal.
