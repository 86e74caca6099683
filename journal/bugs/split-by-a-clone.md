# split-by-a-clone

- Status: fixed
- Class: Stops
- Found by: the check and a tester

## How it showed

A node was replaced by a copy of its disk, and left running. After a partition had parted the two, one peer stayed out of sync in every log that the new copy led, and some producers' sends failed after 60 s. Also, with a copy running beside a live node, a failover of the controller could leave that node listed as down for good, and a peer that started slowly could turn to the copy by itself.

## Cause

Two copies have one incarnation, so nothing chose between them while both answered.

- A node that had turned to the old copy in the partition never turned back (`Peers`).
- A new controller took whichever it heard first, though its answers went to the other (`Liveness`).
- A client kept its link to the old address, where it was told that the log had no leader (`Links`).

## Fix

The controller takes the copy that its answers reach, and the directory names that address. A node that hears from the listed address sends there. A client that is told of another address dials it, and changes links once it is welcomed.

## Cost

A stale hint can cost a client one needless dial a second.

## Test

`ClonedDiskTest`; `testing/check/run cloned`.
