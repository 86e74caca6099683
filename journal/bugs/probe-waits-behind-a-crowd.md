# probe-waits-behind-a-crowd

- Status: fixed
- Class: Stops
- Found by: `CrowdTest`, on starved cores

## How it showed

With 1,500 strangers at the HTTP port and an eighth of a core, a probe of `/health` was cut off unanswered, in 2 runs of 3.

## Cause

One thread serves the port, and a probe needs several of its turns. Probes were seen to wait 2 to 3.5 s for them. Another thread counted a stranger's 5 s, and those included that wait.

## Fix

The serving thread counts them, by a clock that stands still while that thread is behind. The same three runs then passed.

## Cost

On a starved node, idle strangers keep their slots for longer. The number of slots is the same, and a newcomer still displaces the oldest.

## Test

`ConnectionSlotsTest`; `CrowdTest`, unchanged.
