# check-misses-its-times

- Status: open
- Class: Delays
- Found by: [the check](../check-since-a5a6928b.md), on b2720791

## How it showed

Many of the check's timetables that held on a5a6928b missed 50 ms, even `calm`. Writes waited 16.6 s in `stragglers`, 8.8 s in `mixups` and 5.9 s in `members`.

Each was played once. In `kafka`, a write still waited 8.5 s, so the fix of [dead-nodes-backoff-delays-librdkafka](dead-nodes-backoff-delays-librdkafka.md) may not be whole.

## Cause

Not traced. The machine's other cores and its disk had other work, so the fixes may or may not be to blame. To tell, play those timetables on both commits in turn.

## Test

[Its script](../../testing/repro/suspects/check-misses-its-times) plays `stragglers`.
