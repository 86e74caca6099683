# overload-deposes-a-leader

- Status: not a bug
- Class: Delays
- Found by: `SealedBacklogTest`, when other changes had moved its run

## How it showed

100 producers suddenly offered a leader twice what its CPU could take, and it lost its log in an election. That is 1 seed of 36, both now and at 315c4df3. At four times its CPU it is 8 seeds of 8. It has been seen only in simulation.

## Cause

Producers hold their sends while answers are late, and then release them all, since a `Window` stays at 1,024 until it has seen a queue. Those whose sends were at the front of the last burst have seen none.
So the bursts grew from 790 to 1,750 to 3,060 sends, and the last kept the leader busy for 0.8 s, which is longer than its followers wait.

A real node serves its timers and peers between batches of clients' frames, and the simulated one had a single queue.

## Fix

**The simulator was wrong, and the product has not changed.** A simulated machine of limited CPU now reads clients for only a part of each turn, after its peers and timers, as `NettyLoop` does.

A fix to the product had been built, and not kept. After an answer that took 100 ms or more, a window was no wider than twice the most that it had had in flight, as in RFC 7661.
That ended the simulated elections. But in `flash-sale` on 18 cores, other keys' worst second went from 0.7, 3.0 and 0.8 s to 0.9, 11.5 and 6.0 s.

## Cost

None.

## Test

`SealedBacklogTest.aLoadOfFourTimes…` and `aBacklogCausesNoElection`.
