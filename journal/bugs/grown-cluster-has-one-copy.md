# grown-cluster-has-one-copy

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A cluster grown from one node to three keeps one copy, and does not say so.

Trigger: a cluster of one is grown to three. It keeps one copy of each message, and the warning that said so is gone.

## Cause

`ClusterCommand.up` warns by the number of nodes, but the number of replicas is fixed at the founding (`Change.Founded`).

## Fix

None yet.

## Cost

None yet.

## Test

`CommandLineMistakesIT.aClusterThatIsGrownToThreeNodesIsReplicatedOrSaysThatItIsNot`.
