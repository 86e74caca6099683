# damaged-cluster-file-undoes-a-restore

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

Wrong answer. O16, H2. (Lead 8.)
- Trigger: in a cluster of one, a bit flips in `node/cluster` between `cluster restore` and the start.
- Effect: it runs under the old ID, and is healthy. A bookmark from before is accepted, and skips 1,000 of 1,500 new messages. With one such file among three nodes (`NODES=3`), the cluster is loudly unavailable instead.
- Runs: 2 of 2. Control: no flipped bit; the bookmark is refused.
- Cause: `ClusterIdFile.read` gives 0 for damaged as for missing. Fix: end with 2 if the file exists and is damaged.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/damaged-cluster-file-undoes-a-restore).
