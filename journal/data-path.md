# The data path: frames, and who owns a buffer

A message in the sale cost 86 µs of CPU at 5e4459dc, where the hardware needs about 15 at the peak. Three nodes stopped at 0.56 million messages a second, on one busy thread each.
Two rounds of tuning gained under 10%, because every layer worked once for each message: a frame, a decoded object, an access check, a timer, an answer and a hand-over between threads.
A skeleton that works **once for each packet or entry, and treats a message as bytes,** took 24 to 32 µs. This page fixes what the parts must agree on, so that each can be rebuilt by itself.

## Frames

| frame | from, to | holds |
| --- | --- | --- |
| appends | a producer, a leader | all that the producer has for that node in one turn of its loop. The topic and whatever else is common stand once. Each append is its record, and the fields in which it differs from the one before. Named producers use the same frame |
| acknowledgements | a leader, a producer | a row for each run of a lane's appends. A named producer has a row for each outcome |
| relay | a producer, its relay | a node's ID, and a frame for that node |
| relayed | a relay and a leader, both ways | the frames of many clients, each behind its client's ID. The relay copies them, and does not decode them |

The first two are written by hand, and all four are read in place. A frame's bounds are checked once, before any of it takes effect. Refusals and all other frames remain records under `Codec`.
A client gets its acknowledgements and refusals in the order in which the leader decided them.

Records and log entries keep their bytes, so stored data needs no migration.

## Buffers

- A frame is a `byte[]`. Its sender never changes it after `Connection.send`, and its receiver owns the array that `onFrame` gives it. So the ports stay as they are, and the simulator runs the same cores.
  Pooled buffers with reference counts were the alternative. An array of 400 bytes costs tens of nanoseconds, against 12 µs for its packet, and a buffer that is reused too early would store one payment's bytes under another's number.
- A node that keeps part of a frame for longer than an entry takes must copy that part, or count the whole frame in its memory budget.
- A producer owns a record from `send` until its outcome is known. Each transmission copies it into a frame. The plan was a ring, but [an array for each record is as cheap](flat-producer.md).
- The network writes all that a turn of the loop has sent on a connection in one system call. A core that wants frames to share a packet sends them in one turn.

## The steps

| step | what came of it |
| --- | --- |
| 1. [Batch frames](batch-frames.md) | Built. They gain nothing in the sale |
| 2. [A flat producer](flat-producer.md) | Built, with no ring. It halves a fat producer's CPU, and gains a thin one nothing |
| 3. [One connection while a key is split](relays.md#one-connection-while-a-key-is-split) | Lost again, and is kept as a patch |
| 4. [The loop works its own sockets](loop-sockets.md) | Built. It saves CPU, and [lengthens the tail with TLS](bugs/slow-sale-with-tls.md) |
| 5. [A slower commit pace](batch-frames.md#what-each-change-gains), and [cheaper syncs](cheaper-syncs.md) | Built; the syncs after the runs below |
| 6. [Workers decode lazily](delivery-cost.md) | Built |
| 7. [Several loops in a node](several-loops.md) | Not built. After the runs below, a loaded loop got helpers instead |

## What it achieved

**The sale costs 14% less CPU, where the target was half, and on a calm host its worst second is longer than before.** `steady` and `bulk` gained more.
CPU is in seconds per million messages. A figure from three runs is their median.

| | must | reach | 5e4459dc | rebuilt | verdict |
| --- | --- | --- | --- | --- | --- |
| `flash-sale`: brokers' and clients' CPU | half | 34 | 83 | 71 | **missed** |
| fewest cores on which three runs of three are timely | 16 | 12 | two of three on 32 | one of three on 32; none of one on 16 | **missed** |
| other keys' worst second, ms | 30 | 20 | 48 | 52 | **missed** |
| the hot key is under 50 ms again after, s | 1 | 0 | 17 | 17 | **missed** |
| `steady`: brokers' CPU | two thirds | 55 | 149 | 100 | on the line, at 0.67; the old code's runs had more stolen |
| … with a delivery p99 under, ms | 15 | | 14 | 12 | met in two runs of three |
| `bulk`: millions a second with a p99 under 50 ms | 2 | 4 | under 0.5 | 0.75, and not 1 | **missed** |
| CPU that TLS adds to the sale, in one run | 8 | 6 | 15 | 15 to its seed's; 18 to the median | **missed** |
| [`mega-sale`](../workloads/mega-sale.yaml) | safe | timely | not run | safe, and late | met; the reach was missed |

### Every run

Each table is one fresh VM of 32 cores, in the order of the runs. None was repeated or left out. All were safe, and only `bulk` at a million failed any send.
*The number* is other keys' worst second, *wait* the longest for an acknowledgement, *hot* is `hot_recovered_s`, and *stolen* the CPU-seconds that the host withheld.
Stolen CPU differs widely within most pairs, so compare their latencies with care.

| workload | seed | commit | the number, ms | wait, ms | hot, s | CPU: brokers, clients | stolen |
| --- | ---: | --- | ---: | ---: | ---: | --- | ---: |
| `flash-sale` | 201 | 5e4459dc | 954 | 7,283 | 20 | 39.1, 43.8 | 240 |
| | | c97727c5 | 60.2 | 117 | 17 | 34.2, 41.0 | 46 |
| | 202 | 5e4459dc | 48.4 | 86 | 17 | 40.8, 44.5 | 28 |
| | | c97727c5 | 40.4 | 68 | 13 | 31.5, 37.9 | 1 |
| | 203 | 5e4459dc | 34.6 | 68 | 0 | 39.9, 43.0 | 1 |
| | | c97727c5 | 52.2 | 74 | 19 | 32.5, 38.9 | 1 |
| … with TLS | 201 | 5e4459dc | 55.0 | 108 | 20 | 48.2, 50.0 | 0 |
| | | c97727c5 | 140 | 504 | 20 | 41.6, 48.2 | 1 |

Without TLS, the new code's worst second is always the first of the ramp. That second was worse in every pair: 60, 40 and 52 ms against 52, 32 and 35.

| workload | seed | commit | the number, ms | wait, ms | delivery p50, p99 | CPU: brokers, clients | stolen |
| --- | ---: | --- | ---: | ---: | --- | --- | ---: |
| `steady` | 201 | 5e4459dc | 41.2 | 59 | 7.3, 17.0 | 164, 71.0 | 37 |
| | | 0c549418 | 25.3 | 34 | 11.0, 20.7 | 121, 64.5 | 107 |
| | 202 | 5e4459dc | 26.9 | 35 | 6.4, 14.1 | 143, 63.2 | 137 |
| | | 0c549418 | 12.8 | 20 | 7.7, 11.9 | 100, 54.1 | 1 |
| | 203 | 5e4459dc | 24.6 | 31 | 6.5, 10.4 | 149, 65.4 | 13 |
| | | 0c549418 | 12.2 | 20 | 7.5, 11.4 | 94.4, 50.7 | 1 |
| `bulk`, 500,000 a second | 201 | 5e4459dc | 12,976 | 13,807 | 440, 10,617 | 9.6, 15.2 | 18 |
| | | 0c549418 | 42.5 | 64 | 10.5, 23.6 | 6.2, 12.2 | 1 |
| … 750,000 | 202 | 0c549418 | 57.1 | 74 | 13.6, 34.3 | 5.1, 10.7 | 1 |

At 500,000 the new code made five splits, from 48 lanes to 103, and so failed the file's limit of two. At the higher rates it made none.
Our timeout of 70 s interrupted the run at 750,000 after all of its 22.5 million sends. It still wrote its report.

| workload | seed | commit | the number, ms | wait, ms | hot, s | CPU: brokers, clients | stolen |
| --- | ---: | --- | ---: | ---: | ---: | --- | ---: |
| `failover-at-peak` | 201 | 5e4459dc | 205 | 1,149 | 36 | 51.7, 49.0 | 406 |
| | | fe41a500 | 102 | 1,014 | 36 | 44.8, 45.1 | 150 |
| | 202 | 5e4459dc | 281 | 984 | 36 | 52.9, 48.3 | 112 |
| | | fe41a500 | 1,343 | 1,508 | 31 | 40.6, 40.0 | 16 |
| | 203 | 5e4459dc | 39.2 | 1,016 | 5 | 48.5, 42.8 | 30 |
| | | fe41a500 | 62.2 | 944 | 36 | 39.5, 39.0 | 1 |
| `bulk`, a million a second | 203 | fe41a500 | 4.5 million of 30 failed | | | 4.0, 9.6 | 0 |
| `flash-sale` on 16 cores | 201 | fe41a500 | 487 | 1,311 | 20 | 26.8, 33.5 | 0 |
| `mega-sale` | 201 | fe41a500 | 819 | 16,943 | 10 | 14.5, 25.2 | 1 |

The 1,343 ms came in the run's last two seconds, after the sale, and held up the hot key and the others alike. A stall of the shared disk would look so, but it was not traced. Before that, its worst second was 89 ms.
5e4459dc was not run on 16 cores.

The last VM then ran one short round of the gateway's benchmark, `bench/gateway/run 1 3`. Each cell is delivery's p50 and p99 in ms, and the nodes' CPU for a message.

| load | Java | Python | TypeScript |
| --- | --- | --- | --- |
| 20 bytes, 5,000/s | 5.0, 8.3; 216 µs | 6.6, 13; 339 µs | 5.1, 8.5; 356 µs |
| 10 KB, 500/s | 2.0, 3.8; 1.5 ms | 2.8, 11; 2.7 ms | 2.6, 7.7; 2.5 ms |
| 1 MB, 10/s | 9.0, 15; 24 ms | 18, 25; 39 ms | 17, 29; 35 ms |

### The length of a loaded node's turn

Ten sales with 9 s at the peak tried the second argument of `Pace.ofNode`, and `FEW_SOCKETS` in `ClientWrites`, at 7528e67b. **They decided nothing, so both stay as they were.**
The host was crowded, and the number followed the stolen CPU more than the setting. All were safe. In the runs of 3,047 and 1,966 ms, a write waited 5.1 s.
Each cell is the number in ms, the brokers' CPU, and in brackets the stolen seconds.

| sale | seed | 250 µs (kept) | 1 ms | 1 ms; other threads write above 8 sockets |
| --- | ---: | --- | --- | --- |
| plain | 1 | 3,047; 28.8 (286) | 463; 29.5 (235) | 659; 29.1 (191) |
| | 2 | 80; 31.8 (87) | 221; 30.2 (150) | |
| with TLS | 1 | 1,147; 28.9 (217) | 1,966; 29.1 (404) | 569; 31.5 (256) |
| | 2 | 498; 35.4 (104) | 414; 34.5 (100) | |

The last column with TLS did best for what was stolen from it, and is the first thing to try on a calm host.
