# denied-by-a-forgotten-node

- Status: fixed
- Class: Stops
- Found by: a review of [worker sampling](../worker-sampling.md)

## How it showed

On 21 real nodes, 60 workers were cut off from three, and then lost their rights. Five ended with a `NullPointerException`.
The first denial is enough for that, so one node with old rules could have ended them (D14).

## Cause

When a sample shrinks, the worker forgets the nodes that leave it. A tunnel may still pass through one, and `Links.onRefused` looked that node up.

## Fix

A forgotten node's denial is not noted, since that node has no part in the majority.

## Cost

None.

## Test

`LinksTest.aTunnelMayBeDeniedByANodeThatHasBeenForgotten`.
