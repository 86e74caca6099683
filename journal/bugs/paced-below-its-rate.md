# paced-below-its-rate

- Status: fixed
- Class: Delays
- Found by: the check

## How it showed

On a busy machine, the timetables `disks`, `compaction` and `media` had writes of the hot key that waited 6 to 11 s after one node's fault. Its backlog drained at a few hundred a second, at times while other keys took under 50 ms.

## Cause

[Pacing](../pacing.md) took commits of over 24 ms for a full log, and cut the producers' rate by up to 30% each time. A busy host or disk slows commits whatever the rate is, so short spells of that kept the rate far below what was offered.

## Fix

A log is full only if its producers report far more than its commits take. Slow commits still make them batch.

In the simulator, syncs were slow in spells under a sale of 3,000 a second, with a lane's limit at 1,000. The longest write, in seconds, on one seed:

| slow syncs | no pacing | before | after |
| --- | ---: | ---: | ---: |
| 30 ms, for 0.3 s in every 0.6 | 0.15 | 9.0 | 0.48 |
| 30 ms, for 0.5 s in every 1.5 | 0.15 | 3.8 | 0.52 |
| 50 ms, for 0.5 s in every 1 | 0.25 | 2.2 | 0.84 |
| 80 ms, for 1 s in every 2 | 0.47 | 5.1 | 1.4 |

That left `oversized-sale` with no limit, so slow commits [count again in a large sale](../standing-queues.md), above the load at which the log was prompt.

In one run of `disks` with the fix, no fault of one node held a write for 5 s. [Two outages still did](slow-after-an-outage.md).

## Test

`PacedOnABusyHostTest` has the first row.
