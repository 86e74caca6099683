# many-reads-stop-the-node

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

150,000 reads on one connection ended the leader.

## Cause

Each joined the disk's queue, and a full queue halts the node.

## Fix

`CallsUnderWay` admits 256 calls of each operation for each principal, and 2,048 for a log. The rest are answered `UNAVAILABLE`.

## Cost

Callers without credentials share one allowance, as do administrators of the whole cluster.

## Test

`NodeMemoryTest.callsBeyondTheBoundAreRefusedAtOnce`.
