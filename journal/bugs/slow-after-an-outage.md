# slow-after-an-outage

- Status: open
- Class: Delays
- Found by: the check

## How it showed

The timetable `disks` has two outages, a few seconds apart. On six cores that CI also used, writes waited too long after the majority was back. These are the longest waits in seconds, with the outages taken off, at 451e5122:

| pacing | a rolled-back node beside a paused one | two nodes without their volumes |
| --- | ---: | ---: |
| off | 3.8 | 10.2 |
| on, two runs | 18.8 and 21.9 | 11.3 and 11.5 |
| on, with [its fix](paced-below-its-rate.md) | 20.4 | 12.7 |

The machine stalled through most of each example. Nothing was lost.

## Cause

It is not known. In the one run that was followed, the hot key's backlog had not drained when the second outage began, so the first column adds up two recoveries. Pacing may still slow that drain.

## Why it is open

No fix was built.

## Test

Cannot be tested: only `testing/check/run disks` on a starved machine has shown it so far.
