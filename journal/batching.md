# Lingering only when brokers are busy, and why batches are not relayed

**Decision.** A split key lingers only while a leader takes over 10,000 appends a second, and says so in its answers. Its sends still go directly to each leader.
Batching them through one relay was built, on the loop and then on the I/O threads, and is [kept as a patch](trials/batch-relay): it saved about 5% of the CPU, and collapsed when CPU was short.
**The goals were missed:** a message costs about 80 s per million and not 55, the number is 28 ms or more and not 20, and 18 cores are too few.

## Where the CPU went
From async-profiler, at the peak of a sale of three tenths of the size (600 producers at the same rate each), on a busy machine. µs a message; one run each.

| work | nodes | with TLS | clients | with TLS |
| --- | ---: | ---: | ---: | ---: |
| kernel: `send` (which delivers the packet, on loopback), `recv`, `epoll`; I/O threads and producers' threads | 7.2 | 8.8 | 7.8 | 9.2 |
| Netty and our framing, on those threads | 3.1 | 4.5 | 4.0 | 4.7 |
| TLS | | 7.1 | | 4.7 |
| the codec, with its copies of records and entries | 2.7 | 2.9 | 1.4 | 1.4 |
| the rest of the node's loop; the rest of the producer | 10.0 | 13.3 | 7.9 | 7.8 |
| writing and fsync | 3.6 | 5.6 | | |
| the benchmark's generator, handlers and history, with the worker | | | 8.6 | 8.7 |
| compiling, collecting and the rest | 4.5 | 7.0 | 0.7 | 0.9 |
| all | 31.1 | 49.2 | 30.4 | 37.4 |

The first three rows are paid for each packet: 22 of 61 µs, and 39 of 87 with TLS. No method of ours is above 1 µs. The producer's own time is probably cache misses:
by its next send, 8 ms later, its routing tables are cold. The two runs met different loads from other programs, so rows that TLS cannot touch differ too.

**The safety work did not make a message dearer:** 80.0 and 79.4 s per million at 6f46935, and 78.8 after most of it, run in turn.
A later pair of runs, with more of it and on another machine, gave 83 and 86, with no baseline beside them.

## What was tried
`flash-sale` with 10 s at the peak, on 32 cores. Every run was `safe`. Each group of rows shared one machine, whose host's other tenants move the latencies more than most changes do.
*Waited* is how long the CPUs waited for the host, in seconds. A batch is given as its most sends and milliseconds; a turn is an I/O thread's longest nap (1.5 ms unless stated).

| design | the number, ms | hot p99 | CPU, s per million | loops, cores | waited |
| --- | ---: | ---: | ---: | ---: | ---: |
| 6f46935 | 59, 34 | 68, 48 | 80, 79 | 3.0 | 26, 25 |
| direct, as before | 28 | 45 | 79 | 3.2 | 4 |
| relayed by the loop; 4, 20 | 68 | 96 | 73 | 4.0 | 1 |
| … 8, 20; turns of 3 ms | 47 | 49 | 68 | 3.7 | 1 |
| … 4, 20; TLS | 82 | 106 | 92 | 4.4 | 31 |
| … 4, 20; 18 cores | 2,179 | 7,700 | 67 | | 0 |
| the skeleton's best pattern | 17 | 32 | 21 | | 0 |
| | | | | | |
| relayed by the loop, on a 2 ms tick; lingering before routing; 4, 16 | 70 | 75 | 83 | 4.5 | 14 |
| … 6, 20; a young generation of 192 MB | 110 | 108 | 82 | 4.5 | 20 |
| … that, with one I/O thread | 1,434 | 7,176 | 80 | | 194 |
| … that, with turns of 3 ms, on 18 cores | 2,228 | 7,406 | 68 | | 11 |
| … that, with turns of 3 ms and a tick of 4 | 64 | 72 | 72 | 4.0 | 27 |
| … that, as `real-ledger` | 152 | 165 | 93 | 4.8 | 7 |
| | | | | | |
| before | 346, 36 | 569, 53 | 86, 83 | 3.0, 3.4 | 179, 5 |
| relayed by I/O threads, on a 2 ms tick; 4, 16 | 2,867 | 5,964 | 95 | | 69 |
| … 6, 20; turns of 2.5 ms | 46 | 62 | 77 | 3.4 | 58 |
| … 8, 20; turns of 3 ms; 18 cores | 1,458 | 3,391 | 69 | | 2 |
| … 6, 20; no tick | 34 | 47 | 78 | 3.5 | 5 |
| `real-ledger` before | 106 | 113 | 97 | 3.4 | 7 |
| `real-ledger`; 6, 20; turns of 2.5 ms | 65 | 69 | 91 | 3.6 | 7 |
| | | | | | |
| 6f46935, 18 cores | 367 | 524 | 66 | 2.1 | 1 |
| the patch (6, 16; batches skip the relay's window; resent after 250 ms), 18 cores | 2,490 | 8,847 | 69 | | 124 |
| … with TLS, on 32 cores | 108 | 122 | 94 | 3.3 | 19 |
| … `split-storm`, whose hot median was 21 ms | 34 | 37 | 84 | 3.2 | 16 |

`bulk` splits nothing. Its brokers spent 8.0 s per million at 6f46935, and 8.2 with the safety work and the patch (waited 1 and 44).

## Why
- **The relay broke promise 5 when CPU was short.** In all six such runs a write waited 8 to 12 s. In the two without it, the longest waits were 1.5 and 1.7 s.
  We blamed the relay's window, which narrows for any delay, and resends. The patch skips the window and resends later, and still collapsed, though on a far more crowded host than its baseline.
  On six cores of a busy machine both designs collapsed alike (11 s, twice each). **The cause is not known,** and the other changes since 6f46935 are not ruled out for the runs on 18 cores.
- **It gains little.** It sends a third fewer packets, and clients spend a sixth less, but relaying costs the brokers more than it saves them. On the loop it also slows every key, as [convoys](cost-of-a-message.md) did.
  Its best result was the tail with TLS, once: 65 ms against 106.
- **Busy is a count of appends.** CPU or packets would be truer, but lingering lowers them, so it would turn itself on and off.
  In `LingeringTest`, a split key's p99 on idle brokers is under 12 ms, where lingering makes it over 20. At the peak of `flash-sale` or `split-storm` nothing changes.

## Wrong guesses, and what is left
- That the skeleton's best pattern would carry over. It relays every key, and so saves the quiet keys' packets too, which by our estimate are as many as a batched sale's.
  But then a relay that stalls delays keys that it does not lead, against promise 6.
- That a larger young generation would shorten the tail. Collections became 2.5 times rarer, but took 6 ms and not 4.
- That one page for each worker and commit would matter. Here a worker has about one lane, so it already gets one.
- The two cheapest runs on 32 cores had turns of 3 ms. They add to every key's latency, so they wait for a signal that CPU is short.
- Not built: districts of ten brokers, and relays shared by a machine's producers. They need many machines to judge, as does the patch's relaying off the loop, which large clusters may want by itself.
