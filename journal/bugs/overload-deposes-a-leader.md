# overload-deposes-a-leader

- Status: open
- Class: Delays
- Found by: `SealedBacklogTest`, when other changes had moved its run

## How it showed

100 producers suddenly offered a leader twice what its CPU could take, and it lost its log in an election. That is 1 seed of 36, both now and at 315c4df3. At four times its CPU it is 8 seeds of 8. It has been seen only in simulation.

## Cause

Producers hold their sends while answers are late, and then release them all, since a `Window` stays at 1,024 until it has seen a queue. Those whose sends were at the front of the last burst have seen none.
So the bursts grew from 790 to 1,750 to 3,060 sends, and the last kept the leader busy for 0.8 s, which is longer than its followers wait.

A real node serves its timers and peers between batches of clients' frames, and the simulated one has a single queue. So a real one may keep its log. The bursts may still be a cause of [sealed-backlog](sealed-backlog.md).

## Fix

One was built, and not kept. After an answer that took 100 ms or more, a window was no wider than twice the most that it had had in flight, or 4, as in RFC 7661. There was then no election in 36 seeds at twice the CPU, or in 7 at four times.
The tests of sales and relief passed on their own seed. But on the next, `ReliefTest.aKeyOfOverTwice…`, which fails there either way, ended with a p99 of 2.2 s and not 0.7 s.
Then `flash-sale` ran on 18 cores without it (dcdac2de) and with it, in turn. The longest writes were 7.5, 10.8 and 7.3 s without it, and 5.9, 6.3 and 11.2 s with it.
But other keys' p99 in their worst second went from 0.7, 3.0 and 0.8 s to 0.9, 11.5 and 6.0 s. So it may cost a real sale more than it mends a simulated one.

## Cost

None yet.

## Test

`SealedBacklogTest.aLoadOfFourTimes…`, which must fail. `aBacklogCausesNoElection` has the seed that failed, and its mark accepts a pass; `onMostSeedsItCausesNone` is strict on another.
