# A restore is declared

## The problem

A restore that was meant, and snapshots that were started by mistake, leave the same bytes on every disk. Five bugs came from guessing which it was:
[abandoned-controller](bugs/abandoned-controller.md), [restored-cluster-skips](bugs/restored-cluster-skips.md), [uneven-backup](bugs/uneven-backup.md),
[newer-folder-with-an-old-directory](bugs/newer-folder-with-an-old-directory.md) and [missed-node-starts-with-the-rest](bugs/missed-node-starts-with-the-rest.md).

## The invariant

No frame passes between a restored cluster and a node or client that remembers anything later than the backup. Nodes and clients already refuse another cluster's ID in the hello, so a new ID is enough.

## Who chooses the ID

| Option | Why not |
| --- | --- |
| A hash of the old ID | It needs no argument, but a second restore of one backup gets the same ID as the first |
| A hash of the old ID and a name | A script would always give the same name |
| **Random on the first machine, and `--id` on the rest** | Chosen. 24 of its bits check it against the ID of the founding, so a typing error or another cluster's ID is refused |

## Where it is kept

| Option | Why not |
| --- | --- |
| The command rewrites the controller's checkpoint and log | Many files on each node, and no step that is atomic |
| The controller commits the new ID | A replica replays older entries first. A node that had lost its directory would take the old ID from those |
| **A file of its own on each node, and the saved directory** | Chosen. The command is one rename. Either file may be lost, and an empty node learns the ID from its seeds as it always did |

The two files differ only between the command and the node's next start. So a repeat finds the ID that it gave before.

## What it does not do

- No guard was deleted. A restore that is not declared must stay as safe as it was.
- A missed node runs on, alone. It may be the rightful cluster, so nothing tells it to stop.
- A client that ran on is refused, but does not end: one node's refusal never ends a client.
- An emptied node joins the cluster of the first seed that answers, which may be the old one.
- An ID that is used for two restores does not keep those two apart. So it is if the command is run on the backup itself, which then looks like a run that was cut short.
