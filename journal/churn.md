# Judging a node against its peers

**Decision.** A log is compared with the medians of all logs, and a node with the three peers that it probes. A slow machine hands its log over before that sheds lanes.
What has moved stays moved. Attempts to seal, and dials, have budgets for the whole node. [load-control.md](../docs/load-control.md) has the rules.

## The problem
On 300 real brokers, every one believed that it was the overloaded one: shedding began at 20 ms, and the healthy median was 28. d4f5477 made 3,148 moves, tried 5,770 times
to go home, and redirected 5.6% of its sends. An earlier change asked for twice the median delay. That median was of the 64 quietest logs, and none of its runs lasted the 30 s after which lanes go home.

## Results
`./braid sim crowd unequal-machines --outliers --size 0.3 --lanes 200 --seconds 100`: 30 brokers, of which a few are slow at any time. "Before" already has the earlier median rule.
Seed 1 was tuned on. Both sides lack the clients' budgets, which came later.

| seed | attempts to shed | seals | changes of leader | redirected | p99 in the median and the worst second, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 262 → 17 | 61 → 24 | 1 → 12 | 3.7% → 1.5% | 133, 174 → 130, 181 |
| 41 | 222 → 24 | 37 → 31 | 5 → 15 | 2.4% → 1.5% | 126, 284 → 131, 235 |
| 42 | 142 → 5 | 47 → 5 | 0 → 3 | 3.0% → 0.3% | 139, 172 → 131, 197 |
| 43, at size 1 with `--top-rank 5`, for 60 s | 145 → 20 | 54 → 23 | 2 → 6 | | |

Seed 41 missed the command's closing p99 of 150 ms on both sides, with 213 and 159. Both runs of seed 43 filled their 2.5 GB heaps after about 65 s, so they printed no result.
**The target at full size is 300 seals and 1%, and this does not show it.** Ten times these counts is 50 to 310, with no sale, and two seeds of three redirect over 1%.

The scorecard ran on six new seeds (`--from 700`), and there the later side has the clients' budgets too. No load gained a needless seal. Two are worse in their worst second, as the median and the worst seed:
`broker-short-of-cpu` went from 238 / 402 ms to 267 / 451, and `broker-short-of-packets` from 46 / 50 to 49 / 53. With an earlier form of these rules alone, in which a first retry still counted, they were 238 / 402 and 45 / 51.

## Each change by itself
Seed 31 of the same load, for 60 s, with one rule taken out:

| | attempts to shed | seals | changes of leader | redirected |
| --- | --- | --- | --- | --- |
| all the rules | 17 | 12 | 6 | 1.0% |
| a first retry counts as 255 ms | 33 | 39 | 6 | 1.5% |
| a slow machine sheds, and does not hand over | 30 | 26 | 0 | 1.6% |
| quiet lanes go home | 20 | 17 | 6 | 1.1% |

The rest, in scripted tests:

| rule | without it | with it |
| --- | --- | --- |
| a circuit breaker on attempts to shed | 345 attempts by five nodes in 10 s | 19, after the first rounds |
| that, and a back-off, on going home | 117 in 10 s | at most 16 |
| a whole lane stays while it is used | 18 attempts in 15 s, with the back-off | none |
| a large key stays split | it merges into one lane | it merges only once it is small |
| peers' delays correct old medians | logs try to shed when all slow down with no controller | none does |
| a surge is no excuse if a peer copes with as much | a node that is lossy from its start still leads after 5 s | it leaves in time in 12 seeds of 12 at 10% loss, 21 of 22 at 30%, and 4 of 6 at 3% |
| an echo is late only beyond twice the peer's own | a node gives way for 83 ms among peers at 56 | it does not |
| probation | after its third fault, a node leads again within 45 s | it does not |
| a back-off on failed hand-overs | over 24 in 90 s | at most 24 |
| a budget of dials, with 299 peers refusing; silent | 2,990; 159 a second | under 200; under 70 |
| reports that need no answer do not time out their connection | 2,392 dials in 15 s | 299 |

## Wrong guesses, and what failed
- **Handing over at first saved nothing:** 69 seals against 61. A send that had been redirected was a retry, and a retry counted as 255 ms. Producers learn of a new leader one by one, so the log
  looked overloaded for seconds, and shed its lanes anyway. Any failover among many producers did the same.
- **The controller's medians are a second old.** As a load began they said that every log was idle. Echoes now carry the peers' delays, and a log with a moderate delay waits.
  A peer that led nothing first reported a delay of 0, which switched that correction off; each hand-over then made another such peer.
- **A peer's median echo lagged** when all slowed at once, and the slowest node gave way within 0.3 s. A peer now reports its last echo if that is longer.
- **Going home to a log with under half of this one's load** undid every shedding, since a log sheds half. It is a quarter.
- **Adding up a key's reported parts** did not keep it split: they fall quiet at different times, and the first joined the lane-mates. Each part now stands for the whole key by its width.
- **More patience in a hand-over** from a lossy node [gained nothing](bugs/lossy-leader-leaves-late.md).

## Not built
- **Token buckets for elections, hand-overs and probes.** A node has about three replicas and three probes, each with one attempt in flight. With every network 30 to 1,500 ms late, twelve nodes sent each other
  650 to 2,300 frames a second, against 4,100 when healthy. A bucket could only delay a failover.
- **Remembering the load at which a lane was shed or split.** A leader's memory ends with its term, so it would have to be stored in every lane.
- **Giving a shed lane a new home.** `Homes` would then move another lane back, to even out the counts.

## What is left
- None of this has run on real machines at scale.
- The follower that takes a slow machine's log leads two. If that is too much, it sheds lanes 2 s later than the first would have. A slow node with two logs, or with a heavy one, still sheds.
- Among fewer than ten logs there are no medians, so a large key may still merge, and split again ever less often.
- A key that stays large keeps the lanes of its last sale, unless they have under a quarter of the rate at which a key is large.
- [overload-deposes-a-leader](bugs/overload-deposes-a-leader.md) stays open. Its cause is in the producers' windows.
