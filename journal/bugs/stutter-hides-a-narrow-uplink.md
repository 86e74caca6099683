# stutter-hides-a-narrow-uplink

- Status: fixed
- Class: Delays
- Found by: the check

## How it showed

In `testing/check/run narrow`, a leader could send only 500 kbit a second, and was stopped for 80 ms in every 400. It never gave way, and a write waited 15.1 s. Without the stops it gave way within 2 s. On a crowded host, with no signals, writes waited 12.2 and 7.3 s.

## Cause

`PeerProbe.onEcho` excused a late echo if either end had stalled. One tick that was 20 ms late counted as that for 500 ms (`Stalls`), however late the echo was.

## Fix

A stall excuses only its own length. Each end adds up its stalls of the last 500 ms, and both sums are taken off the echo's time. Ticks that are late in a row are one stall, so a loop that is always busy is excused in full.
No threshold changed. Counting a stall from the tick before it was tried first: that hid a delay of 200 ms.

## Cost

`Echo` has a new field. A node that stalls for longer than its network delays it still keeps its logs: the two cannot be told apart by an echo.

## Test

`SlowNetworkTest.aNodeThatStallsBriefly…`, in which a delay stands for the narrow link. `nobodyGivesWayWhenEachNodeStallsAtItsOwnTimes` guards against the opposite fault.
