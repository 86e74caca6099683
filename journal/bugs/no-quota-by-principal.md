# no-quota-by-principal

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

One owner could take all lanes or groups. With each of its topics it could take [most of the free disk space](one-topic-fills-the-disks.md) that was left, and its idle groups slowed other topics.
Once there were shares, one consumer's groups could use up the share of a principal whose rules overlapped its own.

## Cause

Topics, lanes and groups were limited for the cluster, and memory and disk for each topic. Nothing recorded whose a topic or a group was.

## Fix

A topic and a group record who created them, and count only for that principal (`Tenant`). It may have eight ninths of the topics, lanes, groups and cursors that the others leave.
A leader judges whether a topic is large by all that its owner has on the node's disk, and the owner's topics divide the growth that one topic had (`TopicQuotas`).
Beyond those defaults, the rules can give a principal [quotas](../quotas.md).

Idle groups behind a seal cost each commit the cube of their number: the leader tried every group's questions about the parent once for each group, and searched a list for each. A hundred of them made it allocate 5.5 GB a second. It now tries each question once, and that is 72 MB.

**Tried, and undone:** to let a topic's first group ignore the share. The same principal was still refused on a topic that had one group.

## Cost

API: a principal that does not administer `*` is refused as `INVALID` a ninth sooner. On three nodes it can still create 20,000 lanes.

When one of an owner's topics has nearly filled the disks, its others stop growing too. Topics with no owner, as in a cluster without credentials, still have a share each, which is [an open bug](topics-with-no-owner.md).
Each idle group still costs a visit to each of its lanes in each tick, and deduplication state is still shared by topic. Only a quota on groups or lanes bounds those for a principal.

## Test

`GreedyOwnerTest`, `LargerTopicTest.aLargeTopicIsWritableBesideAnOwnerOfSeveral`, `PrincipalQuotaTest` and `IdleGroupsTest`.
