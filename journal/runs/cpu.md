# The runs after the work on CPU

All 18 runs of Braid, four of them of the old code, were safe, with no failed send. **On 18 cores the longest write is now 0.3 s, where it was 14 to 20 s.** `flash-sale` was timely on four seeds of five, and `slow-ledger` on both of two.
**Every reach was missed:** a message costs what it did at 6f46935, the number is 28 to 51 ms, and the hot key stayed under 50 ms on one seed of five. **`bulk`'s latency has doubled**, and we do not know why.

Each table is one fresh VM with 32 cores, in the order of the runs. One shortened sale warmed each VM first (43.5 and 45.6 ms); nothing else is left out or counted.
The columns are as in [the runs before](round-two.md). *Median* and *p99* are the other keys' delivery, and *hot* the hot key's. The runner of 6f46935 measures no noise.
*Host* is the seconds for which the VM's CPUs waited for the host's, and a bracket means that it is the total for several runs.

## At `887f90b7`, in turn with 6f46935 and the skeleton

| workload | code | seed | missed | the number | median, p99 | hot median, p99 | recovered, s | wait | CPU | packets | noise | host |
| --- | --- | ---: | --- | ---: | --- | --- | ---: | ---: | --- | ---: | --- | ---: |
| `flash-sale` | new | 1 | the number, hot | 50.7 | 13.5, 35 | 80, 222 | 20 | 256 | 36.9 / 35.7 | 1.31 | 19.7, 9, 13 | (221) |
| `flash-sale` | 6f46935 | 1 | the number, hot | 65.0 | 11.3, 37 | 34, 62 | 20 | 131 | 40.4 / 42.9 | | | (221) |
| skeleton | | | | 17 | | –, 33 | | | 22.1 in all | | | (1) |
| `flash-sale` | new | 2 | hot | 36.1 | 8.8, 21 | 30, 43 | 19 | 76 | 38.6 / 38.1 | 2.20 | 0.3, 6, 9 | (1) |
| `flash-sale` | 6f46935 | 2 | | 27.3 | 9.0, 20 | 31, 42 | 0 | 59 | 36.1 / 37.7 | | | (2) |
| `flash-sale` | new | 3 | | 27.8 | 8.6, 19 | 30, 41 | 0 | 60 | 37.3 / 36.3 | 2.19 | 0.1, 6, 7 | (2) |
| skeleton | | | | 17 | | –, 33 | | | 23.2 in all | | | (38) |
| `flash-sale` | new | 4 | hot | 49.4 | 10.6, 29 | 33, 147 | 20 | 243 | 41.6 / 40.9 | 2.08 | 8.1, 6, 27 | (38) |
| `flash-sale` | 6f46935 | 3 | the number, hot | 96.8 | 16.0, 49 | 40, 74 | 20 | 178 | 40.8 / 43.5 | | | (157) |
| `flash-sale` | new | 5 | hot | 40.4 | 10.4, 26 | 32, 55 | 20 | 87 | 41.5 / 40.9 | 2.17 | 5.3, 5, 10 | (157) |
| `slow-ledger` | new | 1 | hot | 45.3 | 11.7, 32 | 16, 48 | 19 | 97 | 81.4 / 99.3 | 4.22 | 0.7, 8, 7 | (23) |
| `slow-ledger` | new | 2 | | 48.6 | 11.2, 29 | 15, 41 | 1 | 69 | 80.0 / 97.2 | 4.25 | 0.2, 7, 6 | (23) |

## At `7ee94d0e`

| workload | code | seed | missed | the number | median, p99 | hot median, p99 | recovered, s | wait | CPU | packets | noise | host |
| --- | --- | ---: | --- | ---: | --- | --- | ---: | ---: | --- | ---: | --- | ---: |
| `flash-sale`, 18 cores | new | 1 | the number, hot | 55.8 | 10.2, 36 | 80, 227 | 20 | 272 | 32.1 / 31.6 | 1.11 | 2.3, 7, 7 | (8) |
| `real-ledger`, TLS | new | 1 | hot | 46.1 | 13.2, 34 | 52, 165 | 20 | 233 | 47.8 / 43.4 | 1.71 | 6.9, 7, 10 | 35 |
| `flash-sale`, 18 cores | new | 2 | the number, hot | 94.7 | 10.9, 43 | 94, 231 | 20 | 319 | 32.5 / 31.8 | 1.12 | 1.2, 10, 9 | (8) |
| `real-ledger`, TLS | new | 2 | the number, hot | 55.3 | 13.4, 35 | 43, 104 | 20 | 167 | 50.4 / 45.8 | 1.95 | 0.7, 6, 8 | (8) |
| `bulk` | new | 1 | the number | 62.5 | 20.7, 48 | | | 85 | 8.5 / 11.6 | 0.10 | 0.1, 9, 8 | (5) |
| `bulk` | 6f46935 | 1 | | 35.6 | 10.0, 26 | | | 46 | 8.1 / 11.8 | | | (5) |
| `split-storm` | new | 1 | the number, hot | 58.6 | 6.0, 15 | 20, 39 | 31 | 77 | 78.1 / 60.5 | 2.48 | 0.9, 6, 36 | 5 |
| `flash-sale`, 18 cores | new | 3 | the number, hot | 63.2 | 9.0, 33 | 64, 213 | 20 | 258 | 31.5 / 31.1 | 1.27 | 0.1, 7, 11 | 1 |

## Against the reaches

| figure | reach | measured | what limits it |
| --- | --- | --- | --- |
| `flash-sale`, the number | 21 ms, from the skeleton's 17 | median 40 | A calm sale's p99 is about 20 ms: a commit, its pace and three threads' turns. The worst second adds a stall to that |
| `flash-sale`, CPU | 55 s per million | 73 to 83 | [Packets](../cost-by-kind.md), at about 20 µs each. The longest linger gives 63 |
| `real-ledger`, the number | 30 ms | 46, 55; it was 71 | TLS takes the sale to about 22 cores. Kafka was not run again |
| 18 cores | timely | 56, 95, 63: over 50 in 1, 7 and 2 seconds | Even the longest linger leaves three quarters of the cores busy |
| `split-storm`, the hot median | 15 ms | 20 | Its leaders' rates ask for a linger of 5 to 20 ms |
| `bulk`, brokers' CPU | as at 6f46935 | 8.5 against 8.1 | The loop's work for each message |

## What went badly
- **The gain in CPU only paid for this round's other work.** On a quiet host the old and the new code are alike, at 74 s per million and 27 to 28 ms.
- **On a noisy host the hot key now pays for the rest.** The other keys' worst second was 40 to 51 ms, where the old code had 65 and 97. But the hot key's p99 was 55 to 222 ms, where it had 62 and 74.
- **`bulk` was not timely, and the old code was.** That is one pair, but at half the size on 8 cores the median was also higher (18 ms against 12), and when that machine was saturated two runs had a delivery p99 of 8 s.
  It is not traced. The suspects are the longer sleeps of the I/O threads, the fair queues, and the new pacing of delivery.
- **Two quiet runs missed `hot_recovered_s` with a pooled p99 under 50 ms:** `flash-sale`'s seed 2 and `slow-ledger`'s seed 1. One late second near the end of the sale does that. We traced neither, nor `split-storm`'s two late seconds.
- Only `flash-sale` had five seeds. `remote-calls`, `catch-up-in-sale`, `slow-drain` and `bench ceiling` were not run.
