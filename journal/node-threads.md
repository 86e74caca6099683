# A node's threads

The loop now [works its own sockets](loop-sockets.md). This page has the design before that.

**The problem.** Producers cannot batch, so a node meets one packet a message, from thousands of sockets. The
broker is one thread, and a peer's frame must not wait behind those packets.

**What we chose.** One loop runs the broker and its peers' sockets. Up to four I/O threads work clients' sockets,
and trade with the loop in one batch a turn. A peer's socket moves to the loop at its hello. Under load the I/O
threads and the loop each look for clients' frames twice a millisecond, and are not woken for each one.

**The numbers.** A stand-in broker that answers every 2 ms; 4,000 sockets on loopback; 250-byte frames. CPU is the
node's, in µs a message, and p99 is the round trip. Single runs of 3 s, on a machine that others were loading heavily.

| clients' sockets are on | 5,000/s | 50,000/s | 200,000/s |
| --- | --- | --- | --- |
| the loop itself | 61 µs, 2.3 ms | 20 µs, 193 ms | 5 µs, 259 ms |
| 1 I/O thread | spoiled by other load | 21 µs, 257 ms | 6 µs, 361 ms |
| 2 I/O threads | 93 µs, 3.0 ms | 37 µs, 12 ms | 11 µs, 210 ms |
| 4 I/O threads | 122 µs, 3.0 ms | 43 µs, 4.9 ms | 21 µs, 46 ms |

A saturated thread looks cheap only because frames pile up in each socket and share system calls.

**Why.** One thread is full before 50,000 a second, and a sale brings five times that. The price is about twice the
CPU at a trickle; `io-threads` lowers it.

**A wrong guess.** We expected wake-ups to be most of the cost. At 20,000 a second, `perf` put 43% in `send` (on
loopback that includes delivering the packet, and waking the client), 15% in the scheduler and 10% on the loop in
all. So fewer replies would save more than cleverer threads. The naps were not measured against their absence.
