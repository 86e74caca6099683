# sale-rises-on-a-busy-worker

- Status: fixed
- Class: Delays
- Found by: a scripted test in the simulator, once other changes had moved its trace

## How it showed

Just before a rising key is split off, its lane-mates' p99 can reach 68 ms.

The test's load has a large key that stays split, and a sale beyond its ledger. It passed 50 ms on one of seeds 1 to 30 at ca96e622, and on three of them later.
On seed 1, only lane-mates were late. They were sent from 26 ms before the seal until 12 after it, were acknowledged within 10 ms, and were delivered after up to 54.

## Cause

`FloodDetector` let a key take 0.8 of a worker before it counted a queue. That worker has other lanes too, so its real queue began sooner. And the worker served its shortest queues first, so the flooded slice got only what the others left.

## Fix

A key may take what its worker has to spare, and a worker serves slices that keep up in the order of arrival: see [a busy ledger](../busy-ledgers.md).

## Cost

A key that doubles on a busy worker is split off sooner.

## Test

`FullLedgerTest.besideALargeKeyThatStaysSplit` and `andOnOtherSeeds`.
