# grown-cluster-has-one-copy

- Status: fixed
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A cluster grown from one node to three keeps one copy, and does not say so.

Trigger: a cluster of one is grown to three. It keeps one copy of each message, and the warning that said so is gone.

## Cause

`ClusterCommand.up` warns by the number of nodes, but the number of replicas is fixed at the founding (`Change.Founded`).

## Fix

`cluster up` refuses to grow a cluster that was founded with fewer than three nodes, and says why. One that was grown before is called unreplicated, by its founders and not by its nodes. `cluster health` already said so. Raising the number of replicas of a live cluster would be a new feature, and was not built.

## Cost

A local cluster of one or two nodes can no longer be grown by `cluster up`.

## Test

`CommandLineMistakesIT.aClusterThatIsGrownToThreeNodesIsReplicatedOrSaysThatItIsNot`.
