# zone-lost-in-a-promotion

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

After an election interrupts a promotion, a lost zone stops the log.

## Cause

A replacement passes through four voters, of which the old and the new usually share a zone. A leader that loses that zone can still write the removal. A new leader must first commit an entry of its own term, on three of the four ([membership.md](../membership.md)).

## Fix

None. The two survivors hold every commit, but letting them elect or commit would be a rule of our own, and MicroRaft has no joint consensus. Placing the newcomer in a fourth zone would avoid it where there is one. It takes an election and the loss of a zone within a few round trips of a promotion, loses nothing, and ends when the zone returns.

## Cost

None yet.

## Test

`MembershipTest.writesGoOnAfterAZoneIsLostJustAfterAnElection`, marked.
