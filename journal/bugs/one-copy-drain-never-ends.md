# one-copy-drain-never-ends

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop;** N80, O3. X7 gives up only the copies.
- **Trigger:** a cluster is founded with one node, gains two, and drains the first.
- **Effect:** `node drain 1 --wait 120s` ends with 1, and says "Each needs another machine to go to", with two free. Both learners are in sync, and neither is promoted. Health stays degraded. 2 runs of 2.
- **Control:** founded with three. The drain ends within seconds.
- **Cause:** a leader never counts itself as the outgoing voter (`Membership.java:106,122`), and a lone one has nobody to hand over to. `Raft.java:199,201` also assume three voters.
- **Fix:** let a lone voter promote its learner and hand over; or refuse the drain, and say why.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/storage/one-copy-drain-never-ends.py).
