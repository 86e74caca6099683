# Replacing a replica

**Decision.** A replacement promotes the new replica first, and then removes the old one. Guards that only delay MicroRaft make the four
voters in between safe, and let every step survive the loss of a node or a zone. A node deletes a replica only if that replica's own log
shows that it is no voter, or a leader has reported a later membership without it.

## The problem

With four voters MicroRaft commits on two copies, which the next membership's majority need not include. So we removed the old voter first.
That left two voters for up to a tick, and losing either of them stopped the log for good, with three intact copies (`TwoVotersTest`).

The controller had a flaw of its own. It may give up on a new replica that its leader has already promoted. If it then chose the same node again,
that node deleted a live voter to make room (`ChosenAgainTest`).

## Options

[membership.pml](../testing/models/membership.pml) has both designs, the controller, and the loss of a node or zone at any step.

| Design | Spin |
| --- | --- |
| Remove first | One lost node stops the log. The survivor cannot know whether the removal committed. Recovery would have to count the learner's vote, or cut a log that may be committed: an election rule of our own. So we modelled this design and did not build its recovery |
| Promote first, as MicroRaft does it | A committed entry is lost |
| … and commits wait for three of four | Safe, and survives any node. But the old and the new voter share a zone, and losing that leaves two of four |
| … and the learner gets its promotion first | Once it has answered, the leader and one more voter can commit. But if it never answers, the leader is left with a log that needs three votes |
| … and the leader drops a promotion that only it holds | Survives a zone. But see the first wrong guess |
| **… and a learner gets nothing until the term has a commit** | **Holds**: 0.8 million states with three terms, in CI, and 7.2 million with four |

Joint consensus was made for this case, and MicroRaft lacks it. Any path of single changes has an even number of voters at some point, half of which are in one zone.

None of the guards is a new rule. The leader withholds acknowledgements from MicroRaft, or entries from followers, as a slow network might. Dropping its own
last entry, in the term in which it wrote it and before any voter has it, is what a crash before the fsync would do.

## The controller's part

The directory used to guess which replicas might be voters. Now it holds only what leaders report, with the index of that membership, and the
replica decides (`Replica.mayBeDeleted`). That is sound because a learner has its promotion before anyone counts on it. If the node is chosen again
meanwhile, the new replica waits, and the next report puts the voter in its place (`ClusterMetadata.reconcile`).

A leader reports nothing while it has four voters, so the directory, and the audit that reads it, never list four.

## What it costs

- If the learner fails between its promotion and its answer, writes wait up to 1 s and an election. A learner whose fsyncs all take over 1 s is never promoted, and is [placed elsewhere](bugs/slower-learner.md).
- A restarted voter must hear from its log's learner too. The learner may have stood for election on a promotion that nobody else has, and hold a vote that a rolled-back
  disk has forgotten. Spin does not check this: `restart.pml` has no learner.
- A zone that is lost while an election has *also* interrupted the promotion can leave two of four voters. The log then waits for the zone.

`MembershipTest` loses each node, and the doubled zone, at each of the first 24 messages of each step: 360 runs, with no write over 3 s. `DrainStepsTest` loses each zone of a cluster at each step.

## MicroRaft's ring

A follower that was being refilled answered no append. With the third replica down, the leader stepped down every 0.7 s and was elected again, and each term added an entry
to a ring with room for 256 more (`EndlessElectionsTest`). Such a follower now says that it is alive. But other faults can cause fruitless terms too, so a full ring
restarts MicroRaft with a larger one. We did not cap those entries: a leader with none of its own can commit nothing, so any cap is a way to stop for good. They grow by about one a second while such a fault lasts.

The exception that would have told us was logged and swallowed. `TaskRunner` now calls past MicroRaft's `catch`, and the node stops. Two small tasks that MicroRaft runs from inside others
(`PreVoteTask`, `LeaderElectionTask`) keep their `catch`; what they call of ours is guarded separately.

Lowering `tail-entries` did crash-loop a node: 2,000 entries, then a restart with 1,024. A larger ring is not enough, since checkpoints must also fall where MicroRaft forgets entries. Nobody needs the setting, so it is gone.

## Wrong guesses

- We landed the design before the model was finished, and the model then found a deadlock in it. A leader keeps an uncommitted promotion; a rival is elected, reaches only the learner, and is lost.
  The old leader needs the learner's vote, the learner's log is newer, and a learner cannot stand.
- We thought that the removal had to be committed together with the promotion. It need only be the next entry: a leader may write it with two of four voters gone.
