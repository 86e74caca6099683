# zone-lost-in-a-promotion

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e
- Summary: After an election interrupts a promotion, a lost zone stops the log
- Fix: argued

## How it showed

After an election interrupts a promotion, a lost zone stops the log.

## Cause

A replacement passes through four voters, of which the old and the new usually share a zone. A leader that loses that zone can still write the removal. A new leader must first commit an entry of its own term, on three of the four ([membership.md](../membership.md)).

## Fix

Nothing was built or run in this round; this is an argument. No fix is possible in three zones, without an election rule of our own. MicroRaft changes one voter at a time, so a replacement's first step leaves two voters or four.

- With two, the loss of either one's zone stops the log, with no election needed. [That order was worse](../membership.md).
- With four, some zone has two of them, wherever the newcomer is put. Losing it leaves two of four, and an election needs three. A path through five voters passes through four.

So no order avoids the state, and only a leader that is already elected can leave it. Our guard could let a new one commit on the two that stay, if the promotion named the voter to be removed.
That would mend the marked test, but not the same loss a moment earlier, before the votes are in. It would change the log's format, and loosen the guard that prevents a lost commit, so it was not built.

With a fourth zone, the newcomer could be placed there. The stop takes an election and the loss of a zone within a few round trips of a promotion, loses nothing, and ends when the zone returns.

## Cost

None yet.

## Test

`MembershipTest.writesGoOnAfterAZoneIsLostJustAfterAnElection`, marked.
