# archive-depends-on-its-seed

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If a copier's only seed dies, the archive goes on with old settings and groups, and a restored group skips messages that it is owed.

It breaks H6 and H7, and takes one killed node of three. After the kill, the retention is raised from 1 h to 30 d, a group is made, and the ledger is sought to the beginning. Over 35 s later `archive status` says `It is 0.0 s behind, with 1 copier`. Only the copier's log warns.
The restore ends with 0, and has all 300 messages, also those that were sent half a minute after the changes. But its retention is 1 h, the new group is missing, and the ledger gets 200 of the 300 that it is owed.
In the control the same node is killed, and the copier has all three as seeds. It showed in 2 of 2 runs on 212b07b6. **It did not show in one run on a5a6928b,** whose copier stops copying, and whose status says 46.5 s behind, with 0 copiers.

## Cause

It is what is left of [archive-follows-a-cut-off-node](archive-follows-a-cut-off-node.md). `Observation.take` begins with `cachedCluster`, which asks only the seeds, and throws. `Attempt.observe` logs that, and goes on giving the keeper its last observation.
The copier's worker and producer know the other nodes, so manifests are still written, and the process never ends. Unlike `mirror status`, `archive status` has no word for groups that are not being copied. By reading, the same follows once all of a copier's seeds have been retired.

## Fix

An `Admin` keeps the nodes of its last view. Once no seed can be reached, it tries those too. It is bound to its cluster's ID, so no other cluster can answer.

## Cost

While a seed is silent, each call may first wait 2 s for it. A process that starts still needs a seed.

## Test

`LostSeedIT`, and [its script](../../testing/repro/standbys/archive-depends-on-its-seed).
