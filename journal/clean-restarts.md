# Clean restarts

**Decision.** A replica that stops cleanly gets a random ticket from one peer, and stores it as its last write.
That peer keeps it in memory for 30 s, and confirms it to the first restart check that asks. The replica then rejoins without the third.
Every other way back needs that peer's answer or outlasts the 30 s, so a backup's copy of the ticket is worthless.

## The problem

A restarted replica waits for both others, since its disk may be an old copy. With one node down, a clean restart of a second stopped writes until the first returned: 70 s and 33,481 failed sends.

| Option | Why not |
| --- | --- |
| A marker of a clean stop, on the machine | Backups and VM snapshots copy it |
| Commit the marker in the log | The third replica may have committed more with a later life of this one, unknown to the peer that is asked |
| Give the ticket to both peers | It could be used once at each |
| The replica draws the ticket and sends it | A late copy of that message would make a spent ticket valid again |
| The holder keeps it on disk | The holder's own backup would revive it |
| **The holder draws it, and keeps it in memory under a lease** | Chosen |

## Why there is a lease

Two things let a replica rejoin without the holder's knowing: an operator's vouch, and a new disk that answers in the holder's place while the old one runs on.
The holder cannot tell either from the third node's being down. So both wait until the lease must have ended, by elapsed time. Spin finds the loss without that wait ([ticket.pml](../testing/spin-models/ticket.pml), 2.8 million states),
and so does `CleanRestartTest`. The second case is not modelled, and [a review](review-restarts.md) found that it did not wait. `TicketTest` now holds it.

The holder issues no ticket during a change of members, and confirms none after one, since it could have been removed without hearing of it.

**The price.** A restart that takes over 30 s waits as before, and so does one whose holder has restarted. A vouch after a clean stop may take 34 s. A longer lease would lengthen that too.
