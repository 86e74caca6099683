# late-skip-drops-a-released-message

- Status: fixed
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

A `group skip` that had timed out dropped its message after a later dead-letter and release.

## Cause

Commands on a lane had no ticket.

## Fix

They need one from the lane's leader (`LaneTickets`). It lasts 2 s, in one term, and a topic's commands run in the order of their tickets.

## Cost

One more round trip. No format changes, and old clients already answer a ticket.

## Test

`ReleaseTest.aDiscardThatTimedOutDropsNothingAfterALaterRelease` tests the tickets, which a skip shares.
