# fenced-into-a-stranger

- Status: open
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

None has been tried. A disk could keep the incarnation under which it was last admitted, and introduce itself by that one too.
The seeds do not excuse this stop, so a seed that reaches it fails.

Keep node 2's folder: it alone has the newest messages. [An export](../../docs/export.md#when-a-log-cannot-reopen) should get them out, but has not been tried here.

## Cost

None.

## Test

`FencedIntoAStrangerTest` starts the right disk at nine moments, 30 ms apart. Two of them stop the cluster. In its control the old disk never starts.
