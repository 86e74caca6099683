# sale-in-a-new-lane

- Status: fixed
- Class: Delays
- Found by: a scripted test in the simulator, once other fixes had moved its trace

## How it showed

A sale that begins as its lane opens can take its lane-mates' p99 to 94 ms.

The test runs ten sales. On a5a6928b one passed 50 ms on six seeds of fourteen.

## Cause

Not traced by itself. It went with [sale-rises-on-a-busy-worker](sale-rises-on-a-busy-worker.md), so we infer the same causes.

## Fix

See [a busy ledger](../busy-ledgers.md).

## Test

`RepeatedSalesTest.aSaleIsNoticedInALaneThatHasOnlyJustOpened`.
