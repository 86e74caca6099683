# Where the time goes

## The question

With each machine carrying its share of Tallyway's load, what are machines doing while a quiet message takes its time, and why are the slowest ones slowest?
One machine cannot say: its brokers share one disk and one kernel, and no packet crosses a network. 90 brokers are the fewest on which the full size's long waits have shown.

## The table

**This is three tenths of the full size, and one run:** fb4bf858 on `workloads/tallyway-short-90.yaml`, with TLS, on 90 brokers and 45 load machines of 4 cores. The full size is kept for when `hard-cases-90.yaml` holds.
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

## What it says

- **The typical message is within 1.25 times the skeleton's, and the tail within 1.8 times.** Both are far from the limit of 5 ms, but so is the skeleton: that gap is the machines'.
- **It is the tail, and not the work.** The median broker is a third idle, and its loop runs for 0.41 of the time.
- **The last ones are slower machines.** They had less work than the rest, and three times the stolen CPU. No fault explains them: the p99 was already 190 to 490 ms before the sale, and the killed leader does not stand out in it.
- **A slow message waits in its producer,** before the attempt that is saved leaves. That covers windows, refusals and retries, which this run does not tell apart. Relays pushed back 124,393 times, and 196,571 sends arrived twice. Queue and commit together stay under 25 ms even then.
- **A wrong guess:** that a loop's time running or awaiting a core picks out the slow nodes. Here it was 0.59 on both kinds. The slow ones had already shed two thirds of their load, and were still late. Placement by room must also count the time that the host steals, or judge a node by its cost for each message.
- **The cold start is short of cores.** In its first 10 s the median broker's threads waited 1.1 core-seconds a second for a core, against 0.6 later, and its compilers took 0.3 of a core.

So the work is to move load off slow machines, and to let a full node serve its senders fairly. Cheaper messages come second at this density.

## To repeat

[The manual](../bench/README.md#where-the-time-goes) has the commands. The skeleton was given `producers=6000 lanes=600 workers=300 rate=450000 keys=18000 sale=75000`, and the sale is seconds 15 to 53.
[`trials/where-time-goes`](trials/where-time-goes) has both programs' output. The sampler's own cost was not measured, and it did not run beside the skeleton. The machines cost 59 core-hours.
