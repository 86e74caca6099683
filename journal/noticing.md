# When to believe that a lane is hot

**Decision.** A lane discounted the burst after a lull, unless one key had taken the lane over.
Each of these rules came from one bad run, which is why they grew too many.
They have since been [replaced](fewer-rules.md) by a CUSUM detector.

A late split puts a backlog ahead of the lane-mates. A needless one costs a redirect for every producer, and hundreds of them cost
the cluster. Each rule below came from a run that got it wrong; [the earlier ones](cost-of-a-message.md) are told with their runs.

| what happened | the cause | the rule | held by |
| --- | --- | --- | --- |
| As traffic began, 37 quiet lanes split into 1,200: "633 messages a second, 1175%". | Three cold calls of a handler, 18 ms each, were its cost until nine more batches had passed. | The cost is the median message's, not the median batch's; and a rise counts once it has lasted a second or two (`RecentMinimum`). | `workersThatAreSlowOnlyWhileCold…` |
| On a stalling machine, five parts of the hot key split 18 ways each: "56%, and rising". | Catching up looks like a ramp. | Haste is for lane-mates, and a part of one key has none: it believes only spans of half a second. | no test of its own |
| The audit's small sales cost lane-mates 54 to 144 ms. | Quick rules needed five times the usual load, which a warm lane never reaches. | A backlog of 12 ms counts at twice the usual load. At 15 ms the test gave 50.4. | `aWarmLaneThatJumps…` |
| A leader was killed as it split, and its successor took 0.5 to 1.2 s to split again. | A new meter knows no usual load, so nothing was sudden. | On an old lane, a new meter takes any heat for sudden. It took 0.42 s from the kill, election included. | `failover-at-peak` |
| A sale landed on four logs of six, and stayed there. | A split went ahead with half its candidates after 10 ms. | One that is early waits for all, up to 150 ms. | no test of its own |
| On a starved machine `BenchTest`'s sale stalled, lost its leader, and was never split again. | All its sends had been held up, and those are not heat; only a span of five seconds counted them. | A whole second of saves at 150% is heat. A failover's burst is over sooner. | `HeldUpHeatTest` |

**A debt that never ended.** The audit's sales were noticed 190 to 290 ms in. A meter takes a lull for a stall, and lets a later burst repay it; so after a busy spell
it ran up a debt that hid the start of the next sale. In the simulator the split came after 410 ms and lane-mates waited 150; now that a lasting fall in load is believed, 170 and 27
(`theLullAfterABusySpell…`). It was not the audit's only cause: the next audit was no better.

## Whose messages are they?
We had been guessing at the audit's late sales with loads that were *like* its own. Its exact load, copied into the simulator, failed at once and with no fault: 18 sales of 64.
It has only 64 orders open, so a lane's rate swings widely. Each dip ran up a debt, and a cliff of 250% then spent up to 100 ms repaying it before anything saw it.

No rule about *how many* messages came can tell a dip and a sale from a stall and its burst. But the burst after a stall has every key in its usual share, and a sale is one key's.
So a lane now remembers whose messages it usually has (`Sample`), and a key that takes it over cancels the debt.

| design | of 64 sales: p99 over 50 ms | any message over 50 ms | mean of the latest, ms | of 24 runs of harmless bursts, those that split |
| --- | ---: | ---: | ---: | ---: |
| before | 18 | 48 | 80 | not run |
| a takeover cancels the debt | 1 | 20 | 40 | not run |
| and cuts use no messages from before the alarm, beyond 16 | 1 | 12 | 38 | 2 |
| and the readers' own backlog counts, from 12 ms | 0 | 4 | 29 | 5 |
| **the same, from 16 ms** (kept) | 0 | 4 | 30 | 3 |
| from 15 ms, and only above 90% of a worker | 1 | 8 | 33 | 3 |

The readers' backlog matters because a worker has other lanes too: one at 100% is really at 130%. The sample had been at least 48 messages, so a quick alarm
on a slow lane cut it by what came *before* the sale, and gave half its children to idle lane-mates. `RepeatedSalesTest` holds all this.

**Two more, from the next audit.** It still had three late sales of fifteen, where the one before had none. In the worst, a lane took 70 messages before it began to count.

| the cause | lane-mates' worst second, simulated | the rule |
| --- | --- | --- |
| After a merge, every producer's map still names the last sale's lanes. So a key's next sale begins with sends that are refused and sent again, and a resend was not heat. The more producers, the longer the sale was unseen. | 109 to 300 ms with 200 producers; now under 40 | A send that is promptly turned away to a single successor is fresh again. |
| The quick rules waited for a new lane to be 750 ms old. A second key's sale could begin in the lane-mates' child of the first. | 140 ms; now under 50 | They wait 150 ms, as under a new leader. |

Making *every* promptly rerouted send fresh failed `ReliefTest`, by more refusals than it allows. And testing whether the key is still split did nothing: a map that is half mended says that it is.

**Wrong guess.** That it was only the merge, since we first saw it in a second sale; and then, when first sales failed too, that it was not the merge at all.

The price: workers that really slow down are believed two seconds late, and a second flood on a key that is still split waits half a second.

**Considered, not built.** Metering by the producers' stamps would hide a broker's stalls, but not a client's. Comparing a lane
with the others in its log would hide both, but says nothing where one lane has all the traffic.

## A ramp in a slow lane
`faults-at-merges` missed promise 6 in its first sale, and we blamed cold code. But the simulator, where computing is free, made lane-mates wait up to 44 ms in the same sale.
Its workers take 4,000 a second, so a span of 50 ms holds under 200 messages, and a one-second ramp rises by less than chance from each span to the next. The lane split only at 110%.
A ramp is now looked for over spans of 150 ms too.

The price is in steps, which can pass for ramps. The last column is of 48 runs, each with six harmless steps to 45% of a worker. The rest are the lane-mates' longest wait, in ms, in six seeds.

| the last span must itself rise by | a ramp of 0.5 s | 1 s | 2 s | runs that split needlessly |
| --- | --- | --- | --- | --- |
| 2 standard deviations, over 50 ms only (before) | 6 to 42 | 16 to 44 | 12 to 22 | 4 |
| 2, over 150 ms too | 6 to 17 | 5 to 8 | 5 to 7 | 11 of 24 |
| **2.5** (kept) | 6 to 17 | 5 to 8 | 6 to 22 | 7 |
| 3 | 6 to 17 (and 25 in a ramp of 0.25 s) | 5 to 8 | 6 to 22, mostly late | 2 |

An early split is planned for where the ramp is going, so it is wider: 13 lanes, where the late one made 7.

## A cliff cost about 200 ms
(It [no longer does](sudden-events.md).)
From 400 to 250,000 a second at once, with 2,000 producers. The seal commits about 35 ms in. What follows is the cost:

| design | other keys' first second |
| --- | --- |
| the heaviest key is held at the broker until the seal | 475, 492 ms |
| **and a producer sends no more to a lane that is 25 ms overdue** | 176, 230 ms |
| the same with two compiler threads | 301 ms |

Producers had gone on sending to the parent until each was refused, and its loop had to read all that before it could refuse the
next. What is left, by a profile in steps of 50 ms: the parent's loop spends 100 ms refusing 2,000 producers; the compilers then take
12 cores for the code that has just become hot; and 40,000 messages that were waiting arrive together. Lane-mates cannot go round
this, because their lane is sealed too and they share its sequence. A split that left them their lane would, but a lane's range never changes.

## Do the lanes merge back?
`flash-sale`, `cliff` and `stale-producers` end before any merge is due, so each was run once more with 45 s or more added (4dc82f2, a fresh VM).
All were safe, with no map fetch.

| workload | lanes | longest wait for an ack | the number | hot key recovered in |
| --- | --- | --- | --- | --- |
| `flash-sale` | 40, 53, 40 | 71 ms | 33 ms | 18 s (a miss: three seconds of 51 to 55 ms) |
| `cliff` | 40, 53, 40 | 215 ms | 143 ms | 1 s |
| `stale-producers` | 80, 93, 80 | 1,171 ms | 461 ms, as the sleepers wake | 9 s |
