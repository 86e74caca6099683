# stutter-hides-a-narrow-uplink

- Status: open
- Class: Delays
- Found by: the check, in the fourth session

## How it showed

In `check/run narrow`, a leader could send only 500 kbit a second, and was stopped for 80 ms in every 400. It never gave way, and a write waited 15.1 s. Without the stops it gave way within 2 s. On a crowded host, with no signals, writes waited 12.2 and 7.3 s.

## Cause

`PeerProbe.onEcho` excuses a late echo if either end has stalled. One tick that is 20 ms late counts as that for 500 ms (`Stalls`), however late the echo was.

## Fix

None. It was found too late, and nothing was built. Left to try: count the time stalled at both ends, and take it off the echo's time.

## Cost

None yet.

## Test

`SlowNetworkTest.aLeaderGivesWayThoughItsLoopRunsLate` and `aNodeThatStallsBriefly…`, marked. In them a delay stands for the narrow link.
