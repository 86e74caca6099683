# vouched-disk-is-never-admitted

- Status: fixed
- Class: Stops
- Found by: seed 1183, once [a leader waited longer for its last follower](../starved-machines.md)

## How it showed

One node of three was lost for good. A second had run briefly on an empty disk, and then had its own back. The operator vouched for both survivors, and the controller opened and committed the empty disk's admission. That fenced the real disk.
The operator vouched for it again 2 s later, and no log had a leader from then on. Nothing was lost.

## Cause

A fenced disk takes a new incarnation, which a peer promises only when the disk inquires while no controller answers. The controller's leader used to step down within 0.7 s, and now took 2.7.
So the second vouch ended the inquiry before it had been heard. The disk then only asked for votes, and its peer ignored those. By the code, a quicker operator could have met this before.

## Fix

A request for a vote in the controller's log asks for a promise too. It gives a disk nothing that an inquiry would not, and the other conditions stay.
A second reader, a model, found no sequence that the old code could not reach, but one wider window. A twin that has been vouched for, and has a higher incarnation, now asks whenever it campaigns. It can so displace a sound disk that is out of reach while no controller answers.
Seeds 1 to 3,000 pass with it. It has not been tried on real processes.

## Test

`PromiseTest`, and the seed. A scripted case with the same steps passed without the fix, for a reason that was not traced, and so was not kept.
