# restored-cluster-skips

- Status: fixed
- Class: Loss
- Found by: a tester, as an operator, in the third round

## How it showed

All three nodes were rolled back to a backup within a few seconds, while a worker ran on. Of 5,000 messages that were acknowledged afterwards, its group was given 3,000, and ended with a lag of 0.

## Cause

The worker still held its grants, and reported progress past the end of the lane. The leader only ignored that, and believed the same report once the lane had grown so far.

## Fix

A leader believes no progress beyond what it has sent, or what the lane held when it took the slice over. After one such claim it believes nothing more under that grant, and takes the slice back.

A rollback of every replica is outside promise 1, and without [stamps](../history-stamps.md) it cannot always be noticed: the lane may outgrow the claim under one leader before the worker reaches the next, or a grant's ID may be given out again. So [a restore is declared](../declared-restore.md), and no node serves a client that ran before it.

## Cost

None.

## Test

`RestoredClusterTest` and `DeclaredRestoreTest`; on real processes, `RestoredClusterIT`.
