# Fewer rules in load control

**Decision.** Named mechanisms replace four families of rules: CUSUM and a trend find hot lanes, one AIMD window paces sends and reads, deficit round robin shares a full log, and one backoff times retries.
The numbers in load control fell from 260 to 196, counting every literal; by named constants alone, from about 225 to 179.
**The aim of 120 is missed.** `LoadControlConstantsTest` holds the count to 200.

## What was replaced
| was | is | numbers |
| --- | --- | --- |
| Five alarms, a debt for lulls, three rules that corrected the debt, and `resent`'s second meaning | Each message is metered at its send time. Two CUSUM tests and one trend read that | 67 to 21 |
| Two delay-based windows, three estimates of the least delay | `AimdWindow`, `WindowedMin` | 13 to 12 |
| Six byte limits and a deferred class | Deficit round robin, and one dynamic threshold | 14 to 9 |
| A seal's four deadlines, inside the protocol | Two, in a policy | 8 to 3, and 2 in the protocol that are no longer counted |
| A limit on a young lane's children; a rule for leftover lanes | Deleted | 3 to 0 |

Relays, linger and memory limits added about 15 meanwhile.

## The detector
A send's age hides what its producer held back. It cannot hide a stall in the network or the broker, but those show as a silence in the lane; the meter spreads the next messages back over it.
That needs no leak and no test of whose messages they are, since chance lulls earn nothing.
Late messages change the past, so the CUSUM is evaluated in closed form, over prefix sums.

The scorecard on 16 seeds, as the median and the worst. Times are in ms:

| load | time to split: before | after | worst second: before | after |
| --- | --- | --- | --- | --- |
| `random` | 647 / 2,190 | 528 / 1,189 | 12 / 51 | 12 / 50 |
| `random-ledgers` | 290 / 1,540 | 191 / 1,414 | 6 / 17 | 6 / 16 |
| `flash-sale-start` | 116 / 154 | 125 / 132 | 6 / 6 | 6 / 6 |
| `remote-calls` | 1,409 / 1,455 | 524 / 550 | 19 / 30 | 6 / 7 |
| `cliff-after-a-lull` | 27 / 45 | 25, or a split before the cliff | 22 / 34 | 11 / 22 |
| `two-keys-at-once` | 24 / 29 | 23 / 27 | 23 / 34 | 22 / 29 |
| `warm-lane-jumps` | 53 / 92 | 53 / 102 | 17 / 26 | 17 / **34** |
| `slow-ledger` | 112 / 137 | 103 / 127 | 29 / 39 | 28 / 34 |

The 50 ms in `random` was the simulator's: a stalled disk looked again only every 50 ms, so a stall of 7 ms lasted 50. The scorecard's stalls now end on time; the fault tests' are unchanged.

## At the end
The whole scorecard, on 30 seeds that nothing was tuned on (`--from 101`):

| loads | runs with a second over 50 ms | worst second, ms: median / worst |
| --- | --- | --- |
| `random`, `random-limited`, `random-ledgers` | 0 of 90 | 10 / 27, 11 / 28, 6 / 32 |
| the 20 scripted sales, ledgers and merges | 0 of 600 | at most 24 / 39 |
| `broker-short-of-cpu` | **30 of 30**, for 2 s | 267 / 451 |
| `broker-short-of-packets` | 2 of 30 | 39 / 57 |
| `one-broker-loses-cpu`, `one-broker-loses-packets`, `sale-beside-a-slow-broker` | 5, 15 and 13 of 30, for 1 or 2 s | 22 / 91, 52 / 313, 46 / 86 |

No stall caused a seal in 180 runs. Shedding still ends a bad spell, and does not save the second in which it acts.

Real processes, on one VM of 8 cores with 3 brokers, mostly at a fifth or less of the workloads' rates, on builds from several points of this work. All were safe:

| shape | other keys' worst second, ms | the hot key |
| --- | --- | --- |
| `split-storm` | 30, 17, 12 | median 13, 11 and 9 ms; it needed only one split |
| `second-sale` | 16 | 17 ms in its worst second |
| three keys in one lane, TLS, batch handlers | 23 | 18 |
| handlers of 1.5 ms | 21 | 35 |
| messages of 4 KB, and one order with more than its worker can take | **51** | never recovered |
| `bulk` at half its rate, which fills that VM | **7,602**, **60**, **117** | none. The first spent 25 s clearing its cold start, and a write waited over 5 s. Cold starts also set off needless moves |

## What failed
- **A trend from the mean of three rises of two standard deviations.** A step supplies two rises, and chance the third. It now takes the least rise, and three deviations.
- **A trend of any keys.** In an overloaded `bulk`, producers whose `send` had blocked caught up, and a lane split 19 ways. Only a few dominant keys' trend counts now; `bulk` was not run again.
- **One majority key.** Two keys that rose together had none, and lane-mates waited 69 ms. All keys with over a quarter each now leave together.
- **Pacing backlog reads on the median delay alone** ([the patch](trials/load-control/reads-on-median-delay.patch)) needed four numbers, not seven. It reacts in 200 ms, and a busy disk took p99 to 61 ms.
- **A fixed small quantum** was not built: it gives a backlogged lane among 49 busy ones 2% of the log, which `CrowdingTest` forbids. Backlogged queues divide an entry between them instead.

## Why not 120
What is left is about 45 classes of two to ten numbers each. Giving unrelated ones a shared name would lower the count and remove no rule.
The largest groups are the placement of slices and shared scans (29), network health and leadership transfer (26), and redirects, hedges and relays (25).
The delay signal could replace network health only for logs that have clients, and `SlowNetworkTest` requires the controller's log to move too. We did not try to rewrite these.
