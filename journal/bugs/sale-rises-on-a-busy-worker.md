# sale-rises-on-a-busy-worker

- Status: open
- Class: Delays
- Found by: a scripted test in the simulator, once other changes had moved its trace

## How it showed

Just before a rising key is split off, its lane-mates' p99 can reach 68 ms.

The test's load has a large key that stays split, and a sale beyond its ledger. It passed 50 ms on one of seeds 1 to 30 at ca96e622, and on three of them later.
On seed 1, only lane-mates were late. They were sent from 26 ms before the seal until 12 after it, were acknowledged within 10 ms, and were delivered after up to 54.

## Cause

Inferred from that one seed. `FloodDetector` lets a key take 0.8 of a worker before it counts a queue. That worker has other lanes too, so its real queue begins sooner, and is longer than the 20 ms that the detector saw.

## Fix

None has been tried. The allowance could follow what the lane's worker has to spare, at the risk of splitting large keys for nothing in a busy group.

## Test

`FullLedgerTest.besideALargeKeyThatStaysSplit`. The result depends on `-Dbraid.seed`, so one pass proves no fix.
