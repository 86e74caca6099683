# When a replica moves

**Decision.** A log waits for a node that is down as long as its copy would take, between 30 s and 5 minutes. If the node returns on its disk, the moves are called off. The controller's own log leaves a failed zone at once.

## A reboot copied everything

Every replica began to move after 30 s, and no move was ever called off ([the bug](bugs/short-outage-copies-everything.md)). With a day's data, a reboot would copy hundreds of gigabytes, and a zone's blip tens of terabytes.

| Option | Result |
| --- | --- |
| A longer fixed wait | Small logs, which are copied in a second, would have two copies for minutes. Not built |
| Call moves off, and no more | Ends the waste when the node returns, but every reboot over 30 s starts a copy of each of its logs |
| Weigh the wait, and no more | A reboot copies nothing, but an outage just over the wait copies everything, and then copies it back |
| **Both** | `ShortOutageTest` has each by itself. On real nodes: the bug's script now ends with 0 |

To wait as long as the copy would take is the rule for renting skis: the time with two copies is at most twice the least. The wait ends at ten times `replace-after-millis`, since a node that is down for 5 minutes is not rebooting, and a move can still be called off.
The copy's speed is assumed (256 MiB a second, or the limit), and not measured: a wrong guess only shifts the wait between those bounds.

Not every move whose outgoing voter is up may be called off. Evening out, exchanges and drains look the same in the metadata. So the controller's leader remembers which voters went down while they were wanted, and on which disk (`Absences`).
That needs no format. A new leader sees the same as long as the node is still down. If it is elected just as the node returns, the copy goes on, as it used to.

A node that keeps failing would have every copy called off, and its logs would never have three copies for long. So a replica is taken back once an hour at most.

What is left: a move that has ended is not undone, so small logs still move away and back. One that is nearly done is called off like any other, since the controller does not know how far it is.

## The controller does not wait

A user lost a zone, restarted one of the controller's nodes 10 s later, and two thirds of writes stopped. The logs of lanes have [pledges](pledges.md), but those need the controller, whose own log has none, and was replaced only after 30 s.

| The controller's replica is replaced | Nine nodes lose a zone, and one of its nodes reboots 10 s later | Fault tests, as they are |
| --- | --- | --- |
| after 30 s | The controller and 3 of 9 logs stop | pass |
| [as soon as its node is listed as down](trials/controller-leaves-any-node.patch) | No log stops, on six seeds, and also after 4 s | 800 seeds pass. Seven cases of `LostNewsTest` fail, and one of `LostLineageTest` |
| **as soon as its whole zone is** | No log stops | pass |

Those tests roll two of the controller's disks back by some seconds, across one node's outage. With the wider rule, that outage has retired a disk, so the snapshots are from before a move. Seven cases then miss the recovery that they were written for. In `aLostTopicComesBackBesideOneThatHasItsLanesId`, the controller has no leader where it had one.
So every crash would widen the hardest kind of rollback, to mend a rare stop: one node in 300 seldom holds the controller. A lost zone always does.

So one failed node, and a restart of another of the controller's within 30 s, [still stops it](bugs/restart-beside-an-outage.md).

- **A planned stop moves nothing.** On SIGTERM a node marks its heartbeats, and sends them to every replica of the controller, since the leader may be the one that stops (`PlannedStops`). If all are lost, the replica moves, which is harmless.
- **The controller's copy waits for no other.** A node fills one replica at a time, which may take minutes. The controller's is exempt.
- **The cost.** While the zone is down, two of the controller's replicas share a zone, as they would after 30 s anyway. It moves back within seconds of the zone's return. If the doubled zone fails in those seconds, the controller stops until it is back.
- It needs format 6, which has the mark, and [lists retired folders](retired-controller.md#listing-the-folders).
