# candidate-outranks-a-leader

- Status: fixed
- Class: Stops
- Found by: a random seed

## How it showed

A producer went on sending to a node that was gone, though every other node named the log's new leader.

## Cause

The node had stood for election in vain, up to term 38, and had refused the producer with that term and no leader. Then its disk was lost, and the others elected a leader in term 7.
The producer ignored all news of a term below 38.

## Fix

`Leaders` ranks news only against the term of the last leader that it was told of.

## Cost

None.

## Test

`LeadersTest.aCandidatesTermDoesNotOutrankALeader`.
