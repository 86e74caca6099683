# deaf-leader-delays-delivery

- Status: open
- Class: Delays
- Found by: a scripted test in the simulator, once other fixes had moved its trace
- Summary: When a leader hears no peer, delivery may stop for 1.23 s, where it took under 1.2

## How it showed

When a leader hears no peer, delivery may stop for 1.23 s, where it took under 1.2.

That is so on 3 seeds of 100, and was on none of 200 on a5a6928b.

## Cause

Not traced. [History stamps](../history-stamps.md) add a round trip to a failover, which is the likely cause.

## Fix

None has been tried.

## Test

`NodesTest.aDeafLeaderIsReplacedSoonAfterItStepsDown`. The result depends on `-Dbraid.seed`, so one pass proves no fix.
