# When a node's loop gets help

**The problem.** [`flash-sale` was slower and dearer than on 0.2.0](last-timings.md), and so was an ordinary day. [Fronts](fronts.md) and [log threads](log-threads.md) had only been tuned on a few crowded cores.

**Decision.** Sockets move to fronts 64 in 20 ms at most. Without TLS they move only from a loop that has used 0.9 of a core for a while. They come back under 8,000 reads a second, and not 5,000.
A log takes a thread once the node's uses 0.75. And an I/O thread takes 160 sockets' answers at once, and not 48.

**That removes one cause of the spike as a sale begins, and four fifths of the extra CPU. The sale still costs 3% more than on 0.2.0, and is not shown to stay under 50 ms.** The last threshold, 0.75, has not been timed on 32 cores.

## Method

All runs had a VM of 32 cores to themselves, unless they say otherwise, and all that ended were safe. The sale's peak was cut to 10 s. `/proc/PID/task/*/schedstat` gave each thread's running and waiting, each second.
[A patch](trials/helpers-by-need/switches.patch) of 437435f5 flips switches at random each two seconds, in all nodes at once, and can turn pacing off. **CPU repeats well, and a worst second does not:** in one fit, each core that the host stole added 14 ms to the p99.

## Where the CPU went

One run of each, at 437435f5. Threads are in cores, for six nodes at the peak. A run that was paced sends fewer packets, and so looks cheaper.

| | loops | I/O threads | fronts | logs' threads | brokers, s a million | other keys: the ramp's first second; typical; worst, ms | paced | stolen |
| --- | ---: | ---: | ---: | ---: | ---: | --- | --- | ---: |
| 0.2.0 | 3.8 | 4.1 | | | 41.8 | 25; 29; 60 | yes | 3.6% |
| as it was | 2.7 | 0 | 4.9 | 1.5 | 47.4 | 36; 37; 69 | yes | 1.0% |
| no fronts | 3.9 | 3.1 | | 1.7 | 43.9 | 27; 25; 39 | no | 0.5% |
| no log threads | 3.6 | 0 | 5.3 | | 46.4 | **105**; 24; 105 | no | 1.0% |
| neither | 4.2 | 2.4 | | | 39.0 | 18; 32; 89 | yes | 3.8% |

- **Without TLS, fronts spend about two cores to take one off the loops.** They switched 18,000 times a second, and the I/O threads 4,000.
- **Moving the sockets made the spike.** A loop moved 500 in 20 ms, in turns of up to 20 ms. With one node on five cores, the worst second was 94 ms like that, and 24 with 64 at a time.
- **A cold start brought fronts in for good,** on one node of six. An ordinary day has just over the 5,000 reads a second at which they left. All six logs went apart too, for about 8 s.
- Before the sale, the nodes took 4.9 cores as they were, and 4.2 to 4.4 in the three runs in which no front stayed. 0.2.0 took 5.1, while much more was stolen.

## Each change by itself

Three runs with 30 to 45 s of flips at the peak, and no pacing or fronts. CPU is of the threads that a switch affects.

| switch | cores | other keys' p99, ms | |
| --- | --- | --- | --- |
| the busiest log has a thread | +0.8, +0.3, +0.6 in all; −1.0 in the loops | −14 ±7, 0 ±3, −25 ±16 | It helps when the host steals, and the loop has stalls to make up |
| batches of 160 sockets | −0.09, −0.15, −0.13; and 0.3 less waiting | −9 ±6, −1 ±3, +3 ±15 | **kept** |
| a loaded loop's turns of 1 ms, not 0.25 | −0.14, −0.08, −0.17 | −16 ±8, −2 ±3, −21 ±12 | Not kept: the median was 15 and 18 ms in the runs with both longer turns, against 12, and pacing begins by the median |
| … of 2 ms | −0.20, −0.23 | +1 ±3, +5 ±14 | |
| a loaded loop keeps as many writes as an idle one | +0.1 | +7 ±6 | |

Two flags were given to two nodes of six, in two runs.

| flag | a node's CPU before the sale; at its peak | why it was not kept |
| --- | --- | --- |
| trap limits of 1, and not 0, which bring the intrinsics back | about −6%; −3% | Those nodes compiled about half as much again in the ramp |
| `CompileThresholdScaling=0.25` | about −12%; −2% | It only compiles earlier. A node's first seconds cost twice the compiling, and by the warm-up's end the totals were equal |

## The thresholds

| tried | result |
| --- | --- |
| Fronts and logs both at 0.88, with or without TLS | Both came at once, to a loop that was already behind: 58 ms. With TLS, and a profiler, the seconds of the peak had 109 to 238 ms |
| Logs at 0.85 | The runs below. Every log of the sale left all the same, but up to 8 s late. The slowest messages had waited 20 to 80 ms to be read |
| **Logs at 0.75** | Kept, between that and the first table's "no fronts". One comes back once both threads take under 0.68 |

## With logs at 0.85

These ran before the changes to pacing. Each is one shortened run, but for `steady`, which is whole.

| workload | other keys: typical; worst, ms | brokers, s a million | stolen | |
| --- | --- | ---: | ---: | --- |
| `flash-sale` | 31; 48 | 43.0 | 0.7% | Paced |
| | 51; **128** | 43.0 | 2.7% | Paced. The disk also stalled for 80 ms, which made a second of 110 before the sale |
| `dense-sale` at 60,000 a node | 29; 42 | 61.1 | 0.3% | The seed that had 70 ms, in a longer run. The sale was on all three nodes |
| `announced-cliff` | 26; **96** | 43.6 | 2.6% | Paced. The hot key had 946 ms, of which nearly all was in its producers |
| `steady` | 13; **54** | **134** | 0.6% | The disk stalled for 45 ms in that second. No helper was used but the I/O threads |

`steady` had taken 145, and 121 on 0.2.0. Its clients took 66 here, and 70 and 63 there, so some of each difference is the host's. Half of it, on five cores of a busy machine, took 119 and 138 against 0.2.0's 117 and 123.

## What is left

- **`dense-sale` misses when its sale is on two nodes of three.** Two other seeds had typical seconds of 61 and 60 ms, and worst ones of 186 and 84, with 4.2 and 1.9% stolen. They ran on trial builds.
- **With TLS the sale fills this machine.** Unpaced, its typical second was 127 ms, with 7 cores idle and 20 threads waiting for one. We did not find why the kernel leaves those idle.
- A loop's profile is flat, and mostly cache misses. Sending 200,000 answers a second takes three cores, nearly all in the kernel. Only fewer packets can save much.
- `bulk` and `sale-beyond-the-ledger` were not run.

## Wrong guesses

- That side loops cost something at home. On five cores the loops took 1.16 with them, and 1.18 on 0.2.0.
- That help should come as late as possible. A loop that is already full pays for the move with its tail.
- That a long peak makes a better trial. After about 50 s of it the disk slowed, and a sync took 190 ms.

## On the merged code

**The ramp's first second can still spike.** In one of [three whole sales](../docs/performance.md#a-flash-sale) it had 115 ms, with 0.4% stolen, and no other second was over 30. Its slow messages waited mostly in the network stage, which includes a socket's wait to be read. That was not traced.
