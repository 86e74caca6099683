# fenced-into-a-stranger

- Status: fixed
- Class: Stops
- Found by: the simulator, seed 945602 at 3755f9d6

## How it showed

Of three nodes, node 1 missed an election of the controller, and node 3 then lost its disk. Node 2 started once on a disk that had been replaced,
and later on its own. Every log stayed down, and the others kept saying "ignoring node 2, whose disk is newer than this folder".
5e4459dc fails the same test.

## Cause

The fix of [late-mount-among-strangers](late-mount-among-strangers.md) left a race. Node 1 has promised the old disk's incarnation, so it tells
the right disk that it is fenced. That disk takes a new incarnation, which node 1's directory does not have. Its directory has a term that node 1
lacks, so from then on it is a stranger (`Fence.isStranger`). The logs reopen only if node 1 has taken that directory before the incarnation
changes. `Fence.isOfReplacedMajority` does not help, since the wiped disk has node 1's directory, and so is no second stranger.

## Fix

A disk saves the incarnation under which it was last admitted, and introduces itself by that one too, for as long as its own directory admits it. A node whose directory admits that incarnation goes on knowing the disk.
The claim is not taken from the directory alone, since an empty disk may have copied a stranger's.

## Cost

One more number in the saved directory, and in each introduction.

## Test

`FencedIntoAStrangerTest` starts the right disk at nine moments, 30 ms apart. Two of them stopped the cluster. In its control the old disk never starts.
