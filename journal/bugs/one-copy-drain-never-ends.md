# one-copy-drain-never-ends

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop;** N80, O3. X7 gives up only the copies.
- **Trigger:** a cluster is founded with one node, gains two, and drains the first.
- **Effect:** `node drain 1 --wait 120s` ends with 1, and says "Each needs another machine to go to", with two free. Both learners are in sync, and neither is promoted. Health stays degraded. 2 runs of 2.
- **Control:** founded with three. The drain ends within seconds.
- **Cause:** a leader never counts itself as the outgoing voter (`Membership.java:106,122`), and a lone one has nobody to hand over to. `Raft.java:199,201` also assume three voters.

## Fix

The controller refuses the drain at once, and says why. Cancel one that an earlier release began.

Moving the log [was tried](../trials/one-copy-move.patch): the lone voter promotes its learner, hands over, and is removed. Under power cuts, that failed on one seed of 400.
The old node had deleted its replica, and restarted with a directory that still listed it. It copied a checkpoint in which it was the only voter, and elected itself on an empty log. A lone voter asks for no vote, so no guard could refuse it.

## Cost

Such a cluster still cannot give up a node.

## Test

`OneCopyDrainTest`; on real processes, [its script](../../testing/repro/storage/one-copy-drain-never-ends.py).
