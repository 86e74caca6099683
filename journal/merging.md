# Merging across logs

**Decision.** A split is undone by one seal, though its lanes are in many logs. The home log runs two-phase commit, with presumed abort,
on the reservations that splits already use: a reservation also freezes its log's parents, and opening it seals them.
Only lanes of a single key are frozen.

## The problem
A seal's parents had to share a log. So each quiet lane first moved home, and adjacent ones merged as they arrived. Two sales in one lane took 24 moves and
17 merges, and each redirected every producer. The lanes of a key that was still selling, each small enough to count as idle, also went home. On 30 brokers a second
sale met them all on one, and other keys saw 50 to 155 ms for 35 s.

## Options
| option | seals for a key in 24 logs | against it |
| --- | --- | --- |
| move home, then merge (before) | 24, and up to 23 merges | the above |
| put adjacent pieces in one log; merge and move them in one seal (not built) | 25 | helps only when logs are few, and still gathers |
| open the child first, and let each parent join it by its own seal (not built) | 24 | the child's readers wait for the slowest log, without limit: nothing can be called off |
| decide first, then close the parents, then open the child (not built) | 1 | every write of the range, the lane-mates' too, waits for every log |
| **freeze, decide, then seal** | 1 | a frozen lane waits for the home log, as it did for a move |

- **Who waits.** The lane-mates are in the home log and are never frozen, so a log that does not answer costs them nothing: the merge is called off, and tried again in 3 s.
  A lane of several keys that is elsewhere moves home first, as before.
- **No pile-up.** A merge of less than the whole starting lane is born in a log that had one of its parents. It first waits a fifth longer, so that lanes which fall idle together share a seal.
- **A sale that begins meanwhile.** Each vote carries its lanes' heat over the last 100 ms, and the merge is called off if the sum is too high.
- **Producers** hear of all the parents from the first refusal. That settles no send, since only a lane's own log knows what it saved.
- **A new group** waits until a topic's logs have no seal that the directory lacks. A frozen lane may have one, so it counts too.

## Results
| | before | after |
| --- | --- | --- |
| seals in the scorecard's `sale-and-merge`: median / most | 24 / 33 (9 seeds) | 2 / 8 (15 others) |
| `second-sale` on real processes, one run: seals; the number | 97 ms, in an earlier run | 8; 27 ms |

A cliff at a random moment of the two seconds around the merge (`cliff-at-merge`) cost other keys 13 ms, and 23 at worst, over 15 seeds; a first cliff costs 15 and 23.
On the first 15 seeds, before a flood was found by CUSUM, one cost 76 ms. We took that for the 150 ms in which a new lane's meter believes nothing.
The old merge did better in that window (9 and 19 ms), because it had not finished: the key still had its lanes.

`SaleDuringMergeTest` starts a cliff at 14 moments from 300 ms before the merge commits to 200 ms after. No lane-mate's message took over 21 ms.
With the [new detector](fewer-rules.md) one seed had cost 83 ms: a cliff 12 ms before the merge was lost in the vote's 100 ms, and the merged lane held nothing back until its first step.
The vote now takes the hottest window from 10 ms up, and a lane knows its handler's cost from its first message.

`seal.pml` has the freeze, and four ways to break it. `InterruptedMergeTest` cuts the power at each step.
