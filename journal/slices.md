# Slices for workers, lanes for brokers

**Decision.** A slice is cut when its rate is too much for one worker, and workers report the load that their slices call for, so that leaders can even it out.
A lane is split only for its broker's sake, or to part a flooding key from its lane-mates. One CUSUM test on a key's work (`FloodDetector`) finds that key.

## The problem

Heat was a lane's rate against one worker's capacity, so a 2 ms handler turned 40 lanes into 1,078, and other keys waited 672 ms. Slices were cut only once 300 ms behind.
And the alarms counted messages in steps of 10 ms, which a 10 ms handler never fills: lane-mates waited 55 to 281 ms.

## What changed

- **Capacity** is a worker's highest throughput: a full batch's time, fitted by least squares, over the batch limit and the concurrency (`HandlerTimer`).
- **Lanes** follow that capacity only down to a quarter of a broker's limit for a lane. A flooding key gets at most two lanes a log for its workers' sake.
- **`FloodDetector`** replaced the `behind` alarm and the flood limit. It holds a key back once its virtual queue is 10 ms long, and splits it away if it goes on sending.
- **`Balancer`** cuts a slice above 0.6 of a worker, and new lanes are born sliced. **`Rebalancer`** moves whole slices, or halves.

## Trials

The scorecard's `slow-ledger`, a quarter of the real one, with workers two-thirds busy. Median and worst over 4 or 8 seeds, in ms. The first two rows had 16 producers and the rest 500.

| design | other keys' worst second | hot key's p99, late in the sale | extra lanes |
| --- | ---: | ---: | ---: |
| before | 53 / 445 | 328 / 448 | 270 |
| slices, moved by measured utilisation | 538 / 559 | 84 / 119 | 21 |
| moved by load, from the rates that leases carry | 56 / 154 | 47 / 53 | 23 |
| to the lightest of a sample, for any gain of 0.05 | 45 / 112 | 44 / 62 | 21 |
| by the power of two choices, but with moves counted twice (900 moves) | 30 / 43 | 44 / 52 | 22 |
| counted once (220 moves), whole slices only | 54 / 67 | 43 / 194 | 21 |
| halving a slice that fits nowhere (270 moves) | 37 / 75 | 40 / 44 | 21 |
| and a split key's slices yield to shared ones | 30 / 38 | 43 / 45 | 21 |

Over 8 seeds, `slow-workers` went from 65 / 96 ms to 23 / 28, and `keeps-growing` from 82 extra lanes to 5. Two things got worse, each on one seed:
the hot key's p99 in `cliff-fast-workers` (149 ms, from 28), and the worst second of `random` (51 ms, from 49). These runs gave a key one lane a log; it now gets up to two.

## On real processes

32 cores, seed 1, one run each, shortly before this landed. `flash-sale` made the same 53 lanes as before, and passed: 28.3 ms against 48.4, with 40.2 s of broker CPU a million against 38.5.

**`slow-ledger` still fails.** It was safe, and peaked at 234 lanes. But other keys' worst second was 1,638 ms, and the hot key never recovered. Acknowledgements were late too (29 ms at the median for lane-mates, against 9),
so the delay is in the brokers or the machine, which the simulator does not charge for. A message cost 82 µs of broker CPU and 122 µs of client CPU, two and three times the usual: with 400 workers, nearly
every message is a packet and a wake-up of its own. In a smaller run, a third of the broker's loop went on `SliceSender.pump`, which scans a lane's index once for each slice.

## Wrong guesses

- **That utilisation was good enough to balance by.** Over 100 ms a 2 ms handler sees 50 messages, so the figure swings by 0.1, and it cannot show more than 1.
- **That holding a key back costs its lane-mates nothing.** A producer's sends to a lane stay in sequence, so they wait too. The split must follow within tens of milliseconds.
- **That the burst filter worked at any rate.** It rounded what a burst repaid down to whole messages, so a lane with under one message a step was always "catching up", and blind.
- **That the lightest worker is the best target.** Every leader chose the same one, and up to five slices reached it at once.
