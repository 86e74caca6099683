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

## What nothing can notice

Suppose that the later cluster is down, or cannot reach the old disks at their old addresses, and no seed of theirs names it. Every byte that they read and receive is then what it would be after a power cut at the moment of the snapshots.
After a power cut they must serve with no operator, so they serve here too. Once they are found, they [copy what they have saved](final-copy.md), and stop.

So [the bug](bugs/two-clusters-after-a-rollback.md#what-is-left) stays open.

A worker may be given old messages again in the 200 ms before the dial. Voters that left under an earlier release are not remembered.

## Wrong guesses

An election was expected to take longer than the 200 ms between dials. Three replicas that have just heard each other's testimony elect at once, so the wait was added.

That wait first held only maps and commands, since a send on an old route within those 200 ms seemed unlikely. But a producer that knows no other node retries all the time: with 40 of them, the old disks acknowledged sends on three seeds of five.
