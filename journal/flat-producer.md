# The flat producer: batches, and no ring

**Decision.** Sends reach the loop in batches, leave in one frame for each leader, and are answered in batches. Each record keeps an array of its own, and each lane its own window.
**A fat producer's CPU has halved. A thin producer in `flash-sale` gained nothing that we could measure,** where the plan promised 13 µs a message.

## The problem, and the profile
Clients took 45 µs a message in `flash-sale`. Every send was a task, a frame, an answer, two visits to the producer's monitor and a dozen lookups in boxed maps.
The plan was one byte ring and primitive arrays, with windows, timers and round trips kept for each connection.

This is async-profiler's account of the clients in a shortened sale on 32 cores, with its warm-up, before the change:

| | µs a message |
| --- | ---: |
| the kernel, for producers' sockets | 19 |
| workers' processes | 15 |
| **all of the producer's code** | **10** |
| Netty and `net` | 6 |
| the benchmark | 6 |
| compiling and collecting | 5 |

So 13 were not there to be had. No method of the producer took over 1.2 µs. A thin producer is out of the cache at each send and again at its answer, and pays a miss for each object that it touches.
It has one message in a turn, so batching gives it nothing. It needs fewer packets.

## What was kept, and what each part gains
All figures are from busy machines. Those of `Timing` are single runs.

| change | measured by | without | with |
| --- | --- | --- | --- |
| `Batcher`, one frame for each leader, linked sends and leaders by index, all together. Nodes still answered each append in a frame of its own | the producer's code in `bulk` at 400,000 a second, µs | 4.8, 4.5 | 4.0, 3.8, 3.6 |
| | the same in the sale | 9.5, 10.9, 10.4 | 11.5, 10.4, 10.0 |
| | `Timing`, 20 bytes: the loop's µs, plain; named | 2.26; 3.34 | 1.53; 1.60 |
| of those, only `Batcher` and the linked lists touch the caller's thread | its µs, plain; named | 0.97; 1.34 | 0.48; 0.41 |
| a record is copied into its frame once | bytes allocated for a message of 10 kB | 46,960 | 23,576 |
| `LaneMap` guesses before it searches | `Thin`, 300 nodes and 2,000 lanes: samples in the map, for 100 in unchanged code | 17 | 7 |
| hash maps of nodes and relays, in place of trees | the same, in routing | 61 | 40 |
| the sorted list of nodes is kept | the same | 35, 39, 35 | 27, 27, 27 |
| the last three together | `Thin`: µs a message | 16.3, 13.4, 15.4 | 11.2, 10.9, 11.7 |

The first two rows ran in turn on a VM whose host withheld 185 to 1,380 CPU-seconds in a run. Every sale was safe, and late on both sides. One `bulk` on each side filled its buffers, and one of the old code's was cut off.
The other runs of `bulk` had a worst second of 142 ms before, and 42 and 35 after.

Two changes were not measured by themselves. Behind relays, the timer now sleeps until a send can first be late, where it woke every 5 ms. And a record's SHA-256 is computed outside the monitor, and only if its ID is wanted.

An idle producer holds no timer, and 8 kB of heap without its sockets. With 300 nodes and 2,000 lanes it holds 103 kB.

## What lost

| trial | result |
| --- | --- |
| A byte ring (`Ring`) | To hold and frame a record takes 21 to 28 ns in arrays and 28 to 71 in rings, among 1,000 producers. Among three it takes 13 to 19, and 12 to 16. A ring also holds memory while idle, and one stuck lane would pin it unless records were moved out. The API needs a future and an ID for each message in any case |
| A window for each leader ([the patch](trials/flat-producer/window-for-each-leader.patch)) | An overloaded leader in `SealedBacklogTest` lost its log on three seeds of three. `CollapseTest` and `OverloadTest` still passed. A thin producer has less than one send in flight to a leader, so no window binds it. Its round trips, timer and budgets were already kept for the whole producer |
| Agrona's primitive map of outboxes | Their samples in `Thin` fell from 22 to 14, and at full size from 30 to 16. That is 0.3 to 0.9 µs, which did not show in the totals, for a new dependency in every application |
| Sending a batch within the task that hands it over | 6.0 to 8.0 µs in `Thin`, against 5.5 to 8.9 |

## Each interface
`Timing` sends flat out from one thread to three nodes, all on the same four cores, so the rates are the nodes'. The later column includes the rebuilt nodes and network.

| producer, bytes | d196642b: a second; µs in the client | 3eebcec0 |
| --- | --- | --- |
| plain, 20 | 232,000; 3.2 | 495,000; 1.5 |
| named, 20 | 172,000; 4.7 | 360,000; 1.5 |
| plain, 10,000 | 10,200; 30 | 14,700; 22 |
| named, 10,000 | 7,600; 32 | 13,500; 20 |
| plain, 1,000,000 | 100; 1,730 | 138; 1,490 |
| named, 1,000,000 | 126; 1,620 | 172; 1,500 |
| 10,000 messages of 10 kB from one thread | 1.1 s | 0.7 s |
| from 10,000 virtual threads, which wait for room | 1.7 s | 1.0 s |
| the same, each holding the monitor | 1.7 s | 0.8 s |

The worst gap was the named producer's, with small messages. It hashed each send into two sets and handled each answer alone; now it settles a lane's run at once.
The threads that once took 60 s had [already been mended](waiting-for-room.md).

## What batching could have broken
- A send that is saved, and waits for its batch, must not fail with the next of its sub-key. So the batch is completed before any failure is reported.
- A callback cannot wait for room, so a batch's room is freed before its callbacks run. A flush still waits for them.
- The simulator charged CPU by the frame, so batching lightened every test of overload, and an open bug seemed fixed. It now charges by the append ([test changes](test-changes.md#the-flat-producer)).

`BatchingTest` fails without either of the first two.

## Wrong guesses
- That removing the five dearest lookups would halve a thin producer's cost. The misses moved to whichever method next touched the producer, and two more tasks took the rest.
- That the first batch frames made large messages cheaper. They were copied three times, and the loop's cost for 1 MB rose from 0.9 ms to 1.3.

`Timing`, `Thin` and `Ring` are in [trials/flat-producer](trials/flat-producer).
