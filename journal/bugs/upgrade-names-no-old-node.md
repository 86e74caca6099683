# upgrade-names-no-old-node

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

`cluster upgrade` ends with 0 and names no node, though two nodes are old and the third is dead.

It breaks U1, by which the command names a node that is old, or silent and not drained. Node 3 alone had the new release, and had been dead for 5 s. The new command printed `The cluster is in format 4.`, as it would after a finished upgrade with no new format. It does the same if no node has been restarted on the new release. With node 3 running, it ends with 1 and names nodes 1 and 2.

The code is the same in a5a6928b, but it takes a second format to show.

## Cause

`ClusterCommand.raiseFormat` asks for the newest format among the nodes that answer, and ignores its own. `FormatUpgrade.decide` agrees to the present format before it looks for silent nodes.

## Fix

The command asks for at least its own release's format. The controller names silent nodes even if the cluster is in that format already.

## Cost

`cluster upgrade` ends with 1 while a node is down and not drained, even with nothing to raise.

## Test

`RollingUpgradeIT.aNewCommandNamesOldNodesThoughNoNewOneAnswers`, `CurrentAnswersTest.anUpgradeToThePresentFormatNamesASilentNode`, and [its script](../../testing/repro/upgrades/upgrade-names-no-old-node).
