# sale-after-a-split

- Status: fixed
- Class: Delays
- Found by: tracing a test that passed only on some seeds

## How it showed

`RepeatedSalesTest.smallSalesOnSlowWorkersSpareEveryOtherKey` failed on 5 seeds of 30. A key that flooded just after another had split was not noticed for 450 ms, and its lane-mates waited up to 250 ms.

## Cause

A lane splits for its workers only while one of them has room. That count included the load that the last split had planned to give them, which is several times the real one, and stands for 400 ms. Every worker then seemed full, though most were idle.

## Fix

A worker has room if it says so. Planned load still decides which worker gets a slice. That test now passes on seeds 1 to 40.

## Cost

Splits that follow each other within 400 ms may make more lanes than there are workers to read them. So a topic sooner reaches its limit of four extra lanes for each worker, past which slices carry a flood.

## Test

`RepeatedSalesTest.aSaleIsNoticedWhileAnotherSplitsLoadIsStillPromised`, which failed on 12 seeds of 12.
