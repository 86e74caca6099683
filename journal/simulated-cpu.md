# A cost of CPU in the simulator

**Problem.** On 90 real brokers a lost zone held writes for 16 and 24 s ([the trial](trials/lost-zone/RESULTS.md)). `sim crowd hard-cases` has the same story, and mostly recovers within 5 s. It charged for packets only, so no rule of placement could be tried in it.

## The model

`CpuCosts` charges a broker's loop for each event, each frame that it reads or writes, and each byte. Bytes stand for the work on entries and messages. Handshakes queue on a thread of their own.
A machine's stolen time now stalls its loop too, and that is what makes machines unequal. `sim crowd slow-machines` is `hard-cases` with these costs. A smaller crowd has fewer frames, so each is charged more.

| | measured [on 90 brokers](where-time-goes.md) | in the model, on seeds 1 and 2 |
| --- | --- | --- |
| stolen: the median; the most | 9 to 11%; 54 to 61% | drawn around 10%; at most 55% |
| the median loop on a calm day: running, awaiting a core or stolen | 0.39 running, and about 0.2 awaiting a core | 0.51 to 0.52 |
| the same in the outage | 0.71, in the trial | 0.85 to 1.0 |
| a handshake | 4.5 s of CPU for about 2,500 connections | 2 ms |

At full size the costs are 1.3 µs an event, 13 µs a frame and 33 ns a byte. Only their sum is fitted: the split between them is a guess.

## Runs

Each is one run of 22 s, in which a zone is lost at second 8.

| costs, times those chosen | packets a second: brokers; load machines | seed | longest write | what happened |
| --- | --- | --- | --- | --- |
| 0.77 | 15,000; 42,000 | 1 | 4.3 s | Recovered. The load machines' packets were what was short, as they are not on real ones |
| 1.15 | the same | 1 | 3.3 s, and rising | Ended at second 11, with 1.5 s of load waiting |
| 0.87 | 25,000; 80,000 | 1; 2 | 4.1; 3.1 s | Recovered within 6 and 10 s |
| **1** | the same | 1 | **14 s, and rising** | **The real fault's shape.** The median fell back to 45 ms, while the p99 grew to 10 s |
| **1** | the same | 2 | **8 s, and rising** | Every loop stayed full, and saves fell to 28,000 a second of 65,000 |

On seed 1, messages that took over 500 ms spent 2,003 ms in their producers and 28 in queues and commits. Relays pushed back 457,000 times. The real run had 1,080 ms and 41.

## What it teaches

- **There is a cliff.** With 13% less cost both seeds recover, and with these costs neither does. A cure should be judged by how far it moves `--cpu`, and not by one pass.
- **Being late adds load.** On seed 2 each save took 18 packets at the end, against 4.5 before. That breaks a rule of the design, and packets alone had hidden it.
- **The model is harsher than real loops.** Across 90 real brokers, a loop's time was 0.33 plus 11 µs for each save a second, since a busy loop does more in each turn. The model's cost is linear. So seed 2's collapse of every node may not be real; seed 1's is the one to cure.
- **A wrong guess:** that `--size 0.3` would do, and be quicker. Its load machines filled before the zone was lost. At size 1 a run takes one core for 4 to 8 minutes.

Many real nodes on one machine, some starved of CPU, have not been tried. Seed 55802029, which also held a write for 5 s, has [another cause](bugs/release-has-no-way-round-a-cut.md).
