# archive-stays-with-an-empty-seed

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If a copier's only seed comes back with no cluster, or with another, the archive goes on with old settings and groups, and a restored group skips messages that it is owed.

- **Promises:** H6, H7 and N3. It is a hole in the fix of [archive-depends-on-its-seed](archive-depends-on-its-seed.md).
- **Trigger:** the seed is killed, and starts with an empty folder while it is cut off from its peers. Or (`SEED=other`) a node of another cluster takes its address. The retention is then raised from 1 h to 30 d, a group is made, and the ledger is sought to the beginning.
- **Effect:** over 35 s later `archive status` says `It is 0.0 s behind, with 1 copier`. Only the copier's log warns: `this node is not in cluster`. The restore has all 300 messages, and ends with 0. But its retention is 1 h, the new group is missing, and the ledger gets 200 of the 300 that it is owed.
- **Control:** the seed stays down. The restore has 30 d and both groups, and the ledger gets 300.
- **On a5a6928b it gave no verdict.** That copier stopped, and its status truly said 42 s behind, with 0 copiers.

It showed in 3 runs of 3 at fa7f3187: two with an empty node, and one with another cluster's.

## Cause

By reading: `Call.askNextSeed` tries the spares only once every seed is `unreachable`, and `Call.onLost` counts a seed as that only if it sent no welcome. This one answers, and says that it is not in the cluster, so it alone is asked until the deadline.
A seed that welcomes and then never answers, as one whose large packets are dropped, should do the same. A test now shows that.

The harm comes from `Attempt.observe`, which logs any failure and goes on giving the keeper its last observation, however old. `archive status` has no word for that.

## Fix

A call takes the spares once each seed has had a turn, however that failed.

A keeper gets its observations from `Observer`, which gives none that began over 5 s ago. Otherwise, and before an attempt's first manifest, the keeper waits for a new one. If that cannot be taken the attempt ends, so another copier takes the receipts, or the archive falls behind and its status says so.
With only this half, the script's archive stayed at the 100 old messages, and its status said `90.0 s behind, with 0 copiers`.

A mirror's calls had the first fault too, and share its fix. By reading, it lacks the second: each round asks the controllers afresh, and `mirror status` says when that fails.

## Cost

A copier that can read no node's directory now archives no messages either, and starts again only once the controller answers. A keeper that takes over first waits for one observation: a second more, if a node is silent.

## Test

`ObserverTest`, `CallTest`, and [its script](../../testing/repro/standbys/archive-stays-with-an-empty-seed), which passed once with each kind of seed.
