# A restart beside an outage

**Problem.** A restarted replica A must hear from both B and C, since its disk may be an old copy. If C is down, [the log stops](bugs/restart-beside-an-outage.md).

**Decision.** Once the controller says that C is down, A and B each leave a **pledge** with the controller (`Pledges`, `Arbitration`).

1. The pledger saves a **bond** on its disk, and from then on exchanges no Raft message with C. The pledge is its testimony at that moment, which so covers all that those two have done together.
2. Only a **release**, committed by the controller, ends a bond. The pledger asks for one when C is back.
3. A bound replica is a witness to no epoch that the controller has not recorded.
4. When the pledger or C restarts, the pledge stands in for the other's testimony. The third must testify as intact, the voters must be the same, and the pledge must be of the pledger's latest epoch. What the restarted disk has lost does not matter. A pledger that uses its own pledge [inherits the bond](bugs/copy-beside-a-dead-node.md), and the pledge passes to its new epoch.
5. The replica joins only if a directory that has its new epoch still shows the pledge. So it has seen every earlier release, and whoever is released later learns of the epoch. Each replica [keeps the epoch that it witnessed](bugs/third-clears-two-disks.md).
6. A controller that may have lost a release [releases every pledge](bugs/released-pledge-returns.md).

No clock or address is part of the argument. The controller's own log has no pledges, nor has any that is wholly on its nodes. So a cluster of three has none.

## Why the earlier pledge's losses are gone

That one was held in B's memory, where no other node could end it. Now B holds nothing. On three nodes each case is as it was before any pledge (`CopiesBesideAnOutageIT`). In a larger cluster (`PledgeTest`):

| The way | Now |
| --- | --- |
| [B is replaced](bugs/replaced-holder.md), and left running | The new B needs A's testimony. By then the controller has its epoch (3), or has released A. An old copy of A learns of either (5), and so the first B clears nobody |
| A copy of B starts elsewhere | The same |
| A true vouch waives a pledge | A vouch ends no bond (2), and the disk that it is true of has the bond (1) |
| [`suspended`](bugs/pledge-leftovers.md) | There is no lease. It is the first case |
| `holder` | A copy is known by its epoch, wherever it runs. It is the second case |
| `moved` | A's old copy has no bond, but B's copy has B's. So the controller has A's new epoch before A joins (3), and A's second start on that copy is known to have lost data |
| `pledger` | The original is bound, vouch or no vouch. Its release tells it that the copy has superseded it (5) |
| `both` | The controller orders the two new epochs. The later copy sees that its witness has been superseded |

## The model

[pledge.pml](../testing/models/pledge.pml) has vouches, copies, replaced nodes that run on, and a change of voters. Spin rejects its 11 mutants.

| Search | States | Result |
| --- | --- | --- |
| As CI runs it: one pledge and any two faults; two pledges and two faults on A | 7.7 million | holds |
| Two pledges and any two faults (`-DDEEP`), under hash compaction | 74 million | holds |
| Two pledges, three faults on A and four epochs (`-DONLY_A -DMOST_FAULTS=3 -DMOST_CLAIMS=4`), likewise | 41 million | found [a loss in an older rule](bugs/third-clears-two-disks.md), and holds without that rule |

Three faults spread over several replicas were not searched. The model leaves out two lost disks that meet in an inquiry, which lose messages with no pledge at all.

## Cost

- Availability: [bound-without-a-controller](bugs/bound-without-a-controller.md). A replica that returns catches up about 0.5 s later. A copy of a disk that starts beside an outage now supersedes its original, as it does at any other time.
- An outage adds about four changes to the directory for each log of the node, and a restart beside it one or two more. A healthy cluster sends nothing more.
- Protocol: a change to the directory, and a field in its updates. So it is version 4, and earlier nodes and clients are refused by name.
- Format: a list at the end of the directory, and of a replica's `epochs`. Old folders open, and cannot go back.
- Two lost disks are outside promise 1, but C often noticed them. It may now miss them, if the log runs for a time out of the controller's reach. Either two old copies meet C, which has not heard of an epoch that was taken on a pledge;
  or A and B both start on copies from before their bonds, and later two still older disks meet the controller before anyone has told it.
