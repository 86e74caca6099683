# sale-in-a-busy-group

- Status: fixed
- Class: Delays
- Found by: simulated loads of new shapes

## How it showed

A sale's lane-mates waited 0.7 to 3 s if the group had one worker, or if usual traffic kept every worker half busy. So they did if several sales each took under 0.8 of a worker.

## Cause

A lane was split only for a group with a spare worker to read the children. But a sale that has no lanes of its own cannot be made to wait by itself.

## Fix

A flood leaves its lane for any group that keeps up. One that has a backlog already gets a slice of its own. See [a busy ledger](../busy-ledgers.md), and [what is left](small-sales-rise-together.md).

## Cost

A group with no room now causes seals, at least three more lanes for each sale.

## Test

`FullLedgerTest.whenUsualTrafficLeavesNoWorkerHalfIdle`, and the three cases after it.
