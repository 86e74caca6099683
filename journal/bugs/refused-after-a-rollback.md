# refused-after-a-rollback

- Status: open
- Class: Loss
- Found by: the developer of [lost-lineage](../lost-lineage.md), by reading. A script has since shown it in the simulator
- Summary: After two of the controller's disks go back, some of a forgotten node's messages can be read only by an export
- Fix: argued

## How it showed

Two of the controller's disks went back. A node with the only copy of later messages then ended with status 2, saying that its folder "is newer than the backup", in two cases:

- It had been added since, and had no log's majority.
- It had first started with its volume unmounted, and the old copies had admitted that empty disk.

## Cause

The controller takes a directory back only from a disk that it has admitted, or from a log's majority. Any other looks like a node that a restore missed, and to believe one [was a loss](node-newer-than-the-backup.md).

## Fix

In both cases the node now [copies its messages](../final-copy.md) into the cluster before it stops.

If the cluster never knew one of its topics, the node has the controller create it, under a new ID and with no groups (`ForgottenTopics`). A topic that has that name, owner and number of starting lanes takes the messages instead. If another has the name, the new one is `NAME.ID`.
A deleted topic must not come back, so from format 5 the metadata records where each topic was created.
An older topic is told by its starting lanes. In one history their numbers rise with their topics' IDs. So a cluster that has given one of them to a later topic never knew this one.

A forgotten standby, fenced topic or half-restored topic always goes to `NAME.ID`, such as `pay.restoring.7`. That is an ordinary topic, which no mirror or restore takes for its own.
So does a topic whose promotion, or the end of whose restore, the cluster has forgotten.

## What is given up

Only [an export](../../docs/recovery.md#when-there-are-two-histories) reads these. The node deletes nothing, stops with status 2, and says so.
From format 6 it first has the controller commit that, and health [names the folder](../../docs/recovery.md#old-folders) until an operator dismisses it. Each case needs two changed disks.

- A forgotten topic from before format 5, once the cluster has given out a higher ID, if lane numbers prove nothing. That is so once either side's starting lanes are gone, or the cluster has merged another history.
- A lane that cannot be compared: retention has dropped the place where the histories part, or both have sealed its parent.
- A log's last entry, if no replaced node knows that it was committed, and their directories are only behind.
- Anything, if every voter of the controller went back past a restart. That is taken for a restore.
- A node whose offer is refused for good, as when its directory is too large for one entry.

In the first four, a harmless past leaves the same records. The topic was deleted, the messages were delivered and dropped, the entry never committed, or the restore was meant.
A rule that copies here copies there too. It would undo a delete or a restore, repeat old payments, or store a send that was never saved. So the node stops, and an operator who knows which past it was decides.

No such argument covers the last case, and a fix was tried: `Offers` began a final copy at the refusal. In the simulator, the node's history kept dead letters in a topic that the cluster had deleted.
The copy failed. The node was a voter of logs that had restarted, so they waited for its testimony while it waited for their leader. To testify would make it a witness across two histories, so the change was dropped.

## Cost

A restore from snapshots of running nodes that is not declared gets back the messages of a node that it missed, and their topics. The metadata has one more row for each topic. A topic that goes to `NAME.ID` is copied whole, even what its standby or its source still has.

## Test

`UnrepairedRollbackTest`, with a marked case in format 4: the topic that took the forgotten one's lane numbers has been deleted. `ListedFoldersTest` shows what health says.
