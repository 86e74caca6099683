# command-reaches-the-original

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Trigger:** a backup is restored at new addresses with `cluster restore`, as for a drill, while the original runs. (The runbook stops every node first, but the new ID is meant to keep the two apart.) A command that names only the copy's seeds is given while the copy starts.
- **Effect:** the original carries it out. `topic delete payments --force --seeds COPY` printed "Deleted" and ended with 0. The original lost 1,000 of 1,000 messages, and the copy kept its 500. 3 runs of 3.
- **Control:** given once the copy is healthy, it deletes the copy's topic.
- **Cause:** a `Call` dials with the cluster ID 0, and never reads the ID in a welcome (`Call.java:90`, `96`, `125`). A restored node redirects to the address in its saved metadata (`Operations.java:200-204`), which is the original's until the move is committed.
- **Fix to try:** keep the first welcome's cluster ID, for the call and for its `Braid`, and dial with it.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/operator/command-reaches-the-original).
