# partner-ends-unseen

- Status: open
- Class: Stops
- Found by: the developer of [the memo](../resuming.md), which brought it

## How it showed

C has been out for 15 s, so A and B are partners. Both lose power. All three come back, and the log waits for a vouch. Before the memo it reopened by itself.

It needs all three replicas to be out at once: C for 15 s, or until A was stopped in order; then A; and B by a power cut, or by a move to another machine without an orderly stop.

## Cause

A's disk names a process of B's, and nothing shows that it has ended (`PartnerHold`). To A and C, a B that has rebooted looks like a copy of B whose original runs on, cut off.
That original would clear a snapshot of A's machine that has the memo too, and the two would be a second quorum.

## Fix

None is known that is safe. Health says `cannot tell that the last process of node N has ended`, and prints the vouch. One for either A or B is enough, so one of the two disks may be lost or old.

## Cost

None.

## Test

`ResumeTest.allThreeReturnWithNoOperatorAfterThePartnersLosePower`, marked. `KnownStopsTest` shows what the seeds excuse.
