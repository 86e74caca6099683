# nearly-full-replica-stops-its-log

- Status: open
- Class: Stops
- Found by: a scripted test in the simulator, once other fixes had moved its trace

## How it showed

A nearly full node returns, and another is then lost. A minute later, one log has still not adopted a new group.

On a5a6928b it showed on 2 seeds of 30.

## Cause

Not traced.

## Fix

None has been tried.

## Test

`FewSegmentsFreeTest.soDoThoseOfANodeThatWasNearlyFullBeforeItWentDown`. The result depends on `-Dbraid.seed`, so one pass proves no fix.
