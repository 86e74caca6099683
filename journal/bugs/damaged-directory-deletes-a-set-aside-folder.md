# damaged-directory-deletes-a-set-aside-folder

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

Loss. N5, N14. (Lead 2.)
- Trigger: a node sets a folder aside, gets a new replica of that log, and restarts before the copy with one flipped bit in `node/directory`.
- Effect: it deletes the folder, which had the only copy of 250 acknowledged messages. Health says healthy. With no new replica (`DRAIN=0`, one run) the folder stays, but the node stops with "another history", and the 250 are not copied.
- Runs: 2 of 2. Control: no flipped bit; the folder stays, and all 250 are copied.
- Cause: only `SavedMetadata.setAside` lists the folder, so `ReplicaFolders.java:75` opens it and `Replicas.java:186-189` drops it.
- Fix: mark or rename the folder itself.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/damaged-directory-deletes-a-set-aside-folder).
