# Old disks of a controller that has moved

## The problem

The controller had left all three founders. Those were then started on disks from before, and [made a second cluster](bugs/two-clusters-after-a-rollback.md) with the same ID.
In the simulator they had a leader 7 ms after their start, and acknowledged a new producer's send after 52 to 178 ms. No node of either cluster dialled the other.

## What was built

| Rule | Class |
| --- | --- |
| Each node saves the last 12 addresses that a voter of the controller has left, in `node/former-voters`. Voters pass that list to their successors | `FormerVoterWatch` |
| Once three of those are unused, each voter of the controller dials each every 200 ms, and sends its metadata to a node of its cluster that answers | `FormerVoterWatch` |
| If that shows every voter that the node knows to be retired or replaced, the node takes part in no log until it has caught up. If it has begun another history, it stops | `RetirementCheck`, `Fork.isControllerRetired` |
| A restarted node confirms no map, and as a leader takes no command or append, for 500 ms, so the dial comes first | `RetirementCheck` |
| No node offers its metadata to such a controller | `Offers` |

Only a voter that has heard a leader within 3 s dials, so one folder that a restore missed stops nothing. A node that was merely down catches up as before. A declared restore has another ID, and refuses the dial.

## Options

| Option | Why not |
| --- | --- |
| Merge the two, as after any other rollback | In a merge the older controller survives, and so does each old log that has saved one message. A snapshot of last year would then have the live cluster's messages all delivered again |
| Stop the old copies, and still merge if the later nodes happen to dial them | The two would race, and later nodes could give way to a controller that has just stopped |
| Dial the seeds that are no longer listed | The runbook takes a retired node out of the seeds |
| Keep the addresses in the metadata | That adds a field to a frozen format |
| A client refuses a directory that is older than one it has seen | The clients that use their seeds are new ones, which have seen none. Running clients have [since been given](bugs/two-clusters-after-a-rollback.md#what-has-been-fixed) a narrower rule |
| No log reopens for 500 ms | Every restart beside an outage would pay, even if the other replica led |

## Logs that share a node with the controller

The dial begins only once the controller has left all its nodes. So a log that shared one or two of them had no guard: its three old disks acknowledged a send on three seeds of three.
Such a log often stops along with the controller, which the seeds excuse only for a log that shares none. Each form below ran seeds 1001 to 1200.

| After most of its voters restart, the log needs | Seeds that failed | Other tests |
| --- | --- | --- |
| [a quorum read of the controller](trials/ask-the-controller.patch) | 8, among them 1135, 1152 and 1158 | |
| that, or the word of any node outside it, if one is listed as up | 3: 1094, 1152 and 1158 | |
| the same, if two are | 0 | `RolledBackCatalogTest` fails |
| **the same, if three are** | 0 | |

The word is the ordinary answer to a heartbeat, so it needs no new message, and works in every format. Out of the cluster's reach, old disks hear none. Within it, the answer tells them that they have been replaced.
The log can lose all the nodes outside it to a power cut, if there is one, or to the controller's outage, if there are two. That looks the same as a retirement, and the tests require it to go on. So a cluster of five or fewer keeps the bug.

**The cost.** A log that can reach only its own three nodes, two of which have restarted, now waits for a vouch. No seed has drawn that, and one that did would fail.
Nine nodes lost power, and one of the controller's never returned. The quorum read then stopped all 9 logs. This form stops 6, as before.

## Listing the folders

What cannot be prevented must be seen. The metadata lists each folder that the controller's voters leave, and drops it once a node at that address has saved the news (`OldFolders`).
One such folder is harmless, and to report it would need an operator after every lost machine. So health names them only once all the voters of one controller have left.
The list of addresses that are dialled could not serve: each node dates its entries by when it noticed them, so a node that had been down would bring back one that was settled.

## What nothing can notice

Suppose that the later cluster is down, or cannot reach the old disks at their old addresses, and no seed of theirs names it. Every byte that they read and receive is then what it would be after a power cut at the moment of the snapshots.
After a power cut they must serve with no operator, so they serve here too. Once they are found, they [copy what they have saved](final-copy.md), and stop.

So [the bug](bugs/two-clusters-after-a-rollback.md#what-is-left) stays open.

A worker may be given old messages again in the 200 ms before the dial. Voters that left under an earlier release are not remembered.

## Wrong guesses

An election was expected to take longer than the 200 ms between dials. Three replicas that have just heard each other's testimony elect at once, so the wait was added.

That wait first held only maps and commands, since a send on an old route within those 200 ms seemed unlikely. But a producer that knows no other node retries all the time: with 40 of them, the old disks acknowledged sends on three seeds of five.
