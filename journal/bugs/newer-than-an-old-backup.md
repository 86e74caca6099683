# newer-than-an-old-backup

- Status: fixed
- Class: Loss
- Found by: a tester of the core

## How it showed

A backup that c79de7e made is restored, and a node that was added since keeps its folder, though the runbook says to empty it.
The restored nodes took its directory, deleted replicas by it and stopped, as in [node-newer-than-the-backup](node-newer-than-the-backup.md). In one run, 1,000 messages that had been acknowledged since the restore could not be read.

## Cause

A directory of c79de7e has no terms, and `History.lacks` was false if either side had none. So that node was no stranger, and no fork was seen.

## Fix

Having no term now counts as a term like any other. Nothing is concluded where the term is not known: by an empty directory, below a history that has been cut to 1,024 terms, or below the start of an update.

That left a folder that was added under c79de7e, and starts with the restored nodes: neither side has a term yet. So a disk that is not admitted, and is ahead with no term, is a stranger too.

A missed folder that the backup does admit is another case, in any release: see [missed-node-starts-with-the-rest](missed-node-starts-with-the-rest.md).

## Cost

In an upgrade from c79de7e, a node that has missed another's admission ignores that one until a node that it knows has passed that on, as after a missed election.
If none of those is left, and the controller needs that very node, the cluster should stop as in [snapshot-among-added-nodes](snapshot-among-added-nodes.md). That is by a reading, and was not run.

## Test

`OldBackupTest` and `WithoutTermsTest`. The simulator makes no folders of c79de7e, so whole clusters are tested only on real processes, by hand, with a build of it:
`newer-than-an-old-backup.sh` (`together`, `late` and `early`), and `upgrade-with-a-node-down.sh` for an ordinary upgrade.
