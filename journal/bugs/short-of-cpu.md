# short-of-cpu

- Status: open
- Class: Delays
- Found by: [the last check](../last-check.md), on 9e969975
- Summary: With a third of the cores that the check needs, its writes waited up to their deadline of 60 s, other keys waited with them, and some splits and merges came late

## How it showed

Each timetable had under two cores for its nodes and all its clients, where it is meant to have five. Nearly all then broke the 5 s.

- Java's writes waited up to their deadline of 60 s, and some failed there. A Kafka producer's waited 120 s.
- Sends were answered over 2 s after their deadlines.
- In `twelve`, other keys' p99 reached 50 s.
- In `twelve` a flood was not split, and in `mixups` a surge was not. In `twelve` and `kafka_sale`, lanes had not merged back in time.

Nothing was lost or reordered. With less crowding, `grpc` had waits of 8.9 s, and of 8.2 s on 46dc4f5d.

## Cause

Few waits were traced. In the records of `grpc` and `clocks` that were, the longest began in sales, while the cores were over 90% busy and fewer sends were acknowledged than were offered.
In `kafka_sale`, lanes had been shed from late logs, and one took 36 s and six tries to go home.

## Why it is open

No fix was built. Braid can hold a hot key back for other keys' sake, but did not keep them quick when its producers and workers were as short of CPU as its nodes.

## Test

`PromisesIT`, which runs `testing/check/run grpc`. It has missed only on a crowded machine.
