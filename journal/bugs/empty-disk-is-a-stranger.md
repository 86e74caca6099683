# empty-disk-is-a-stranger

- Status: fixed
- Class: Stops
- Found by: the simulator, seed 1789 at 35899bbc

## How it showed

Node 3 began a term of the controller, and told a new node of it. Nodes 1 and 2 restarted before they had learned of that commit, and node 3 was replaced by an empty disk.
Its logs stayed down for good, and the others kept saying "ignoring node 3, whose disk is newer than this folder".

## Cause

The empty disk copied the new node's directory. It was not admitted, and had a term that the other two lacked, so it was a [stranger](node-newer-than-the-backup.md) to them. They could not reopen without its testimony.

## Fix

A voter of the controller withholds its copy if it has no log, is not admitted, has had no controller for 10 s, and is a term ahead of every other voter (`Fence.withholdIfAStrangerToAll`).
Until a controller answers, it introduces itself as an empty disk does, and answers no heartbeat. The others then do what they would have done if it had copied from them.

To let them admit a stranger that says it is empty was not built: they would then take its directory, which a restore may have left behind.

## Cost

The stop still lasts about 10 s. If the copy has admitted a disk that the others know nothing of, they still refuse its testimony.
This fix could at first [lose messages](withheld-directory-loses.md), beside two old copies.

## Test

`FencedIntoAStrangerTest.soTheyDoIfTheWipedOneHasCopiedATermThatBothOthersLack`.
