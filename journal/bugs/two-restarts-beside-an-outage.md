# two-restarts-beside-an-outage

- Status: open
- Class: Stops
- Found by: the fix of [restart-beside-an-outage](restart-beside-an-outage.md), which leaves it

## How it showed

While one replica is down, the other two restart at once, or the second within about a second of the first's return. They wait for the third, or for a vouch.

## Cause

Each held the other's pledge, and only in memory.

## Fix

None yet. Simply to save a held pledge is unsafe: an old copy of the holder's disk brings back one that was released (`BROKEN_PLEDGE_IS_KEPT_ON_DISK` in `models/pledge.pml`).

## Cost

None.

## Test

`RestartBesideAnOutageTest.theOtherTwoRestartTogether`, marked.
