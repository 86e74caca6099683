# slow-after-an-outage

- Status: open
- Class: Delays
- Found by: the check
- Summary: Short of CPU, writes have waited 7.5 to 13 s beyond an outage, and up to 20 s beyond two in a row

## How it showed

The timetable `disks` has two outages, a few seconds apart. On six cores that CI also used, writes waited too long after the majority was back. These are the longest waits in seconds, with the outages taken off, at 451e5122:

| pacing | a rolled-back node beside a paused one | two nodes without their volumes |
| --- | ---: | ---: |
| off | 3.8 | 10.2 |
| on, two runs | 18.8 and 21.9 | 11.3 and 11.5 |
| on, with [its fix](paced-below-its-rate.md) | 20.4 | 12.7 |

The machine stalled through most of each example. Nothing was lost.

A later run had four shared cores, and pacing that [begins with short batches](../standing-queues.md). Its figures were 4.0 and 7.5, and no other fault held a write for 3 s.

## Cause

It is known in part. In the later run, the nodes' logs account for the second column:

| part | seconds |
| --- | ---: |
| a third node is paused before the outage begins, and some sends are still waiting from then | up to 2 |
| the check ends the outage when both nodes listen; they then open their logs, and elect the controller | 2.7 |
| the controller admits their disks again, and the last log elects a leader | 1.0 |
| ten seconds of sends drain through two cold JVMs | the rest |

In an earlier run, the hot key's backlog had not drained when the second outage began, so the first column added up two recoveries.

## Why it is open

No fix was built. Most of the wait is a JVM's start on a starved machine.

## Test

`PromisesIT`, which runs `testing/check/run disks`. It misses only on a starved machine.
