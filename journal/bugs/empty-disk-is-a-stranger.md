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
If both others are old copies, they now reopen from those, as they already did when the empty disk copied from them first.

A second reader, a model, found no way for the fix to lose a message of a log with two surviving disks. It left two leads, and ran neither:

- **Beside two old copies, a stop becomes a loss.** Let nodes 1 and 2 go back to copies made since their last start, and node 3 start with its volume unmounted, and copy a later term from node 4.
  They used to wait, and node 3's own disk could come back with every message. Now their logs reopen after 10 s, without what was acknowledged since the copies.
  That is [outside the promise](../../docs/guarantees.md#1-saved). But node 3 had a sign of it, and sets that aside with no warning and no mark.
- **A disk with logs can pass for empty.** The code asks that no replica be open, and `Replica.distrust` shuts them all just as a fenced disk takes an incarnation that is not admitted.
  One tick at that moment sets `withholds`, if the other conditions hold. It stays set when the logs reopen, and an answer from a controller of another history does not clear it.
  Meanwhile the disk names no history, so it passes `isStranger` and `hasForked`, which keep another history's epochs from the logs. The code should ask what the disk held once it was read, and a test should fence such a disk.

## Test

`FencedIntoAStrangerTest.soTheyDoIfTheWipedOneHasCopiedATermThatBothOthersLack`.
