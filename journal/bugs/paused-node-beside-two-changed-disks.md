# paused-node-beside-two-changed-disks

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Node 3 was cut off, and node 1 paused. Beside node 3, an empty disk replaced node 1, and a snapshot replaced node 2, which ran on. Node 1 woke, and both sides acknowledged sends.
Once the cut was mended, 1,000 of the 1,000 that the originals had saved were not in the topic, and health said healthy.

## Cause

What is sent to an ID goes to the node that has it now. So the originals never heard that they had been replaced, and served on.

## Fix

The controller sends its directory to the address of any peer whose ID has since run elsewhere. If most voters of one of that node's logs have too (`Fork.isOusted`), it stops serving, [copies its messages](../final-copy.md) into the cluster, and ends with status 2.

Nothing [can keep both sides from serving](../resuming.md#why-it-is-not-in-the-product) during the cut. What no such copy brings back is listed in [refused-after-a-rollback](refused-after-a-rollback.md).

## Cost

Groups get those messages late, and out of order. A node of two that were replaced no longer waits to take over again.

## Test

`OustedNodesTest`, and the script of this name in `testing/repro`.
