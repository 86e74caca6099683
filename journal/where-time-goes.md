# Where the time goes

## The question

With each machine carrying its share of Tallyway's load, what are machines doing while a quiet message takes its time, and why are the slowest ones slowest?
One machine cannot say: its brokers share one disk and one kernel, and no packet crosses a network. 90 brokers are the fewest on which the full size's long waits have shown.

## At the full size

**This is one run:** 158a1e0a on `workloads/tallyway-short.yaml`, with TLS, on 300 brokers and 150 load machines of 4 cores. It was safe, and none of 160 million sends failed.
The load sets the run's length, so the times to compare with a limit are a message's and a phase's. The skeleton ran next, on the same machines. Their packets cross a software tunnel, which takes 2 ms or more for a round trip.

| | half, or typical | 90%, or the slowest 1% | last | the limit, and how it was counted |
| --- | ---: | ---: | ---: | --- |
| **Other keys' messages,** ms | | | | |
| to acknowledgement | 32 | 159 | | 5: two round trips of 2 ms, and a sync. The skeleton had **22, and 218** |
| to delivery | 28 | 118 | | 5: the same path, ending at a worker |
| their p99: a typical second; the worst | 158 | | 578 | the skeleton's 218 and 1,014 |
| the hot key, to acknowledgement | 35 | 182 | | the skeleton's 79 |
| the longest write | | | 13,500 | it was in the cold start; 1,900 after it |
| **Phases:** seconds until a broker had finished | | | | |
| forming, from the last node's start | 3.2 | 3.2 | 3.2 | not counted |
| the cold start | 10 | not in 55 | not in 55 | 0, since the skeleton starts at its full speed. All but the usual 60,000 sends were answered after 17 s |
| the sale's split, on its 74 brokers | 0 | 22 | not in 38 | 3, which is the ramp |
| **A broker's machine in the sale,** as shares of its 4 cores | | | | |
| computing (user time) | 16% | 18% | 22% | |
| sending and system calls, the tunnel included | 37% | 41% | 48% | the node's own share of that is 7%, 8% and 10% |
| awaiting the disk | 5% | 6% | 8% | the disk was busy for 37%, 48% and 64% of the time |
| idle, awaiting work | 37% | 44% | 62% | |
| stolen by the host | 4% | 16% | 46% | |
| its loop: computing; in the kernel; awaiting a core | 0.31; 0.11; 0.22 | 0.36; 0.13; 0.29 | 0.42; 0.14; 0.39 | 1 in all |
| **The same in the cold start's first 10 s** | | | | |
| computing; sending; idle | 32%; 36%; 22% | 38%; 40%; 28% | 42%; 43%; 39% | the compilers took 0.4 of a core, and threads waited 1.7 core-seconds a second for one |
| **Why the last were last,** in the sale | the rest | the worst tenth | correlation with lateness | |
| other keys' messages over 100 ms | 2% | 11% | | |
| CPU stolen | 5% | **20%** | **0.49** | |
| the loop runs or awaits a core | 0.65 | 0.60 | -0.21 | |
| saves a second | 6,715 | 1,642 | -0.21 | |

A broker has finished a phase once nine in ten of its sampled messages take under 100 ms, over 3 s. A broker that gave its log away has no samples, and so counts as not finished. Logs were handed over 198 times, so the two later columns of the phases overstate the tail.
Each share is a percentile by itself, so a column does not add up. The rows for sending add two of them, system time and interrupts.

Sampled messages of other keys spent these milliseconds in each stage:

| whole time, ms | share | producer | network | relay | queue | commit | gate | worker |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 30 to 40, which holds the median | 27% | 1.6 | 10.8 | 7.5 | 4.2 | 6.8 | 0.0 | 3.6 |
| 100 to 500 | 1.3% | **91** | 40 | 7.3 | 6.5 | 9.6 | 0.1 | 7.1 |
| over 500 | 0.03% | **512** | 78 | 7.9 | 4.9 | 7.8 | 1.3 | 4.3 |
| over 500, in the warm-up | 1.8% | **778** | 273 | 10 | 15 | 23 | 240 | 6.5 |

### What stands in the way

- **The typical message is within 1.5 times the skeleton's, and 6 times the limit.** Over half of its time is the network and the relay's hop. The machines spend twice as long sending as computing, and four fifths of that is outside the node.
- **Other keys' tail is under the skeleton's, but that is weak evidence.** The skeleton's typical p99 was 218 ms here, and 55 on an earlier set of machines, where Braid had 99. It cannot move work off a slow machine, as Braid does. So these machines cannot show whether Braid would keep 50 ms on good ones.
- **The last ones are slower machines,** with four times the stolen CPU and a quarter of the work. Placement has already moved load off them, and what stays is still late.
- **A slow message still waits in its producer.** Relays pushed back 390,000 times, and 1.5 million sends arrived twice.
- **The cold start misses 5 s by a tail, and not by its backlog.** Most of the 1.9 million waiting sends had gone after 8 s, while the p99 grew by a second each second until 15 s: a few paths stood still.
  A relay's log shows round trips of 1 to 2 s to some leaders, with windows shrunk to 4 KB. These machines can hold a first packet between two of them for seconds, and we did not measure that apart.

## On 90 brokers

**This is three tenths of the full size, and one run:** fb4bf858 on `workloads/tallyway-short-90.yaml`, with TLS, on 90 brokers and 45 load machines of 4 cores.
It was safe, and none of 48 million sends failed. The machines were noisy: the median had a tenth of its CPU stolen, and the worst over half. The skeleton then ran on the same machines.

| | half, or typical | 90%, or the slowest 1% | last | the limit, and how it was counted |
| --- | ---: | ---: | ---: | --- |
| **Other keys' messages,** ms | | | | |
| to acknowledgement | 38 | 582 | | 5: two round trips of 2 ms, and a sync. The skeleton had **31, and 345** |
| to delivery | 36 | 416 | | 5: the same path, ending at a worker |
| their p99: a typical second; the worst | 631 | | 2,245 | the skeleton's 345 and 869 |
| the hot key, to acknowledgement | 45 | 1,204 | | the skeleton's 470 |
| the longest write | | | 12,400 | it was in the cold start; 8,400 after it |
| **Phases:** seconds until a broker had finished | | | | |
| forming, from the last node's start | 4.7 | 4.7 | 4.8 | not counted |
| the cold start | 7 | not in 55 | not in 55 | 0, since the skeleton starts at its full speed |
| the sale's split, on its 43 brokers | 7 | not in 38 | not in 38 | 3, which is the ramp |
| **A broker's machine in the sale,** as shares of its 4 cores | | | | |
| computing (user time) | 15% | 18% | 23% | |
| sending and system calls, the network's software tunnel included | 31% | 37% | 42% | |
| awaiting the disk | 4% | 5% | 8% | the disk was busy for 34%, 50% and 63% of the time |
| idle, awaiting work | 37% | 48% | 55% | |
| stolen by the host | 9% | 35% | 54% | |
| its loop: computing; in the kernel; awaiting a core | 0.31; 0.10; 0.19 | 0.37; 0.12; 0.23 | 0.48; 0.13; 0.27 | 1 in all |
| **Why the last were last** | the rest | the worst tenth | correlation with lateness | |
| other keys' messages over 100 ms | 8% | 28% | | |
| CPU stolen | 10% | **35%** | **0.70** | |
| the loop runs or awaits a core | 0.59 | 0.59 | 0.07 | |
| saves a second | 6,566 | 1,992 | -0.43 | |

A broker has finished a phase once nine in ten of its sampled messages take under 100 ms, over 3 s. A broker that gave its log away has no samples, and so counts as not finished.
Each share is a percentile by itself, so a column does not add up. The row for sending adds two of them, system time and interrupts.

Sampled messages of other keys spent these milliseconds in each stage, after the warm-up:

| whole time, ms | share | producer | network | relay | queue | commit | gate | worker |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 30 to 40, which holds the median | 23% | 2.2 | 8.3 | 4.1 | 4.4 | 7.2 | 0.0 | 8.5 |
| 100 to 500 | 6% | **93** | 34 | 5.0 | 9.9 | 14 | 0.2 | 19 |
| over 500 | 0.5% | **684** | 42 | 18 | 6.4 | 9.7 | 0.3 | 11 |

### What it says

- **The typical message is within 1.25 times the skeleton's, and the tail within 1.8 times.** Both are far from the limit of 5 ms, but so is the skeleton: that gap is the machines'.
- **It is the tail, and not the work.** The median broker is a third idle, and its loop runs for 0.41 of the time.
- **The last ones are slower machines.** They had less work than the rest, and three times the stolen CPU. No fault explains them: the p99 was already 190 to 490 ms before the sale, and the killed leader does not stand out in it.
- **A slow message waits in its producer,** before the attempt that is saved leaves. That covers windows, refusals and retries, which this run does not tell apart. Relays pushed back 124,393 times, and 196,571 sends arrived twice. Queue and commit together stay under 25 ms even then.
- **A wrong guess:** that a loop's time running or awaiting a core picks out the slow nodes. Here it was 0.59 on both kinds. The slow ones had already shed two thirds of their load, and were still late. Placement by room must also count the time that the host steals, or judge a node by its cost for each message.
- **The cold start is short of cores.** In its first 10 s the median broker's threads waited 1.1 core-seconds a second for a core, against 0.6 later, and its compilers took 0.3 of a core.

So the work is to move load off slow machines, and to let a full node serve its senders fairly. Cheaper messages come second at this density.

## To repeat

[The manual](../bench/README.md#where-the-time-goes) has the commands. On 90 brokers the skeleton was given `producers=6000 lanes=600 workers=300 rate=450000 keys=18000 sale=75000`, and the sale is seconds 15 to 53.
[`trials/where-time-goes`](trials/where-time-goes) has both programs' output. The sampler's own cost was not measured, and it did not run beside the skeleton. The 90 brokers cost 59 core-hours, and the 300 cost 436, with [the hard cases](full-size-runs.md#the-run-with-fair-relays).
