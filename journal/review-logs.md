# A review of the controller, logs and disks

**Decision.** Only the disk that the controller has admitted may testify, and a deleted replica's testimony names the voters that remain.
The controller gives up on a new replica that makes no progress. A leader gives way when it cannot commit, report, or be replaced.

The reviewer had written none of the code. Each finding is a script that failed before its fix, beside a control that passed. The seeds had reached none of them.

## Acknowledged messages were lost

In both, one disk loses messages that only one other replica has, and that replica is intact but out of reach. The restart check must wait for it, and instead took another's answer.

| | A deleted replica cleared an old backup | A fenced disk cleared a wiped one |
| --- | --- | --- |
| Trigger | A node is restored from a backup, and both other replicas of a log have moved since. It asks them before its directory is refreshed. | A replaced node is left running. Another is wiped, and cannot reach the replacement. |
| Effect | 20 of 20 lost | 20 of 20 lost |
| Cause | A node answered for a deleted replica as if it were empty, so that a deleted learner would block nobody. Two such answers ended the check with a floor of zero. | Any incarnation above the admitted one could testify, for the sake of the controller's own log. A fenced disk draws just such a number. |
| Likelihood | Low: the first heartbeat usually wins the race. It needs no operator's error. | Low, but every fenced node that is left running is armed. |
| Fix | The answer carries the voters that the directory lists (`Testimony.ofDeleted`), and the asker goes on to them. | A log of lanes counts only the committed admission. The controller's log counts a promised one, and promises only while the controller is silent (`Fence`). |

The tests are in `StaleWitnessTest`. Refusing to answer for deleted replicas would bring back the wait for a deleted learner.

**[Since fixed](bugs/readmitted-disk.md).** A fenced disk that *is* admitted again, because its replacement is silent or cut off from the controller, is an old copy that testifies as an intact one. With another disk
empty at that moment, messages can be lost. Marking it as damaged would be safe, but a volume that was merely not mounted is fenced in the same way, and two of those would stop their logs for good.
Nothing records whether the disk in between took part. This was read from the code.

## A log or a repair stopped

| Trigger | Effect | Cause | Fix |
| --- | --- | --- | --- |
| A leader of four voters is cut off from two | No commit for the whole cut (60 s). Rare: four voters usually last for one commit | MicroRaft counts two of four as a quorum. The one follower that heard it refused to vote for another | It steps down (`Raft.lacksMajority`) |
| The node chosen for a new replica is full, or cut off from the leader | The log stayed on two copies (120 s seen), with other nodes free. No other replica was rebalanced meanwhile. Likely, in a cluster with uneven disks | Only a node that was down or draining was ever given up on | After 30 s with no progress the replica says so, and the controller chooses again (`StalledRepairs`) |
| A leader is cut off from the controller's leader | Its log seemed to have no leader, so no repair of it could be recorded. Any cut link of that one node does it | It counted as down, and led on | A node that the directory lists as down hands over |
| A node of a full cluster is drained to a larger one | The drain never began: 4 replicas of 4 stayed. Certain | A leader cannot remove itself, and full replicas declined the lead | A full replica takes it from a leader that is being replaced |

The tests are `MembershipTest.aLeaderOfFourVoters…` and `StalledRepairTest`. A log with no leader keeps its new replica, however stalled: it would stall anywhere, and the copy may be needed.

**A wrong guess.** The third row was not on our list. The fix for the second did not pass its test, because the node that the test cut off happened to lead the controller.

**What the review missed.** It passed `mayBeDeleted`, but seeds then showed that a learner could be deleted while a restarted leader held its promotion, which stopped the log.
And promising only while the controller is silent exposed a leader that stayed in office on its learner's answers. Both are fixed ([bugs.md](bugs.md)).

## Judged, and left

- **A zone lost just after an election has interrupted a promotion.** It takes two faults, the second within a few round trips, and loses nothing. The two survivors hold every
  commit, but letting them elect would be a rule of our own.
- **`PreVoteTask` and `LeaderElectionTask` still catch exceptions.** What they call of ours is guarded, and we found no way to make MicroRaft's own part throw.
- **A learner with very slow fsyncs.** At 1.2 s it was promoted after 5 dropped promotions. At 3 s it never was, and cost 15 elections in 4 minutes; the worst of 120 writes waited 0.85 s.
- **Adding nodes does not relieve a full cluster**, since placement counts replicas and not bytes: 120 s after three were added to three, writes still waited. Draining the full nodes does.
- **A full voter is not replaced by itself.** Its log runs on two copies until space is freed or the node is drained.

## What held

By reading, and against the existing tests: the leader's truncation of its own promotion, commits on four voters, `reconcile`, the ring's restart, `Receipts`, and forwarding.
Spin still has no learner and no deleted replica in `restart.pml`, which is where the first loss lay.
