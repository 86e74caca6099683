# overload-deposes-a-leader

- Status: open
- Class: Delays
- Found by: `SealedBacklogTest`, when other changes had moved its run

## How it showed

100 producers suddenly offered a leader twice what its CPU could take, and it lost its log in an election. That is 1 seed of 36, both now and at 315c4df3. It has been seen only in simulation.

## Cause

Producers hold their sends while answers are late, and then release them all, since a `Window` stays at 1,024 until it has seen a queue. Those whose sends were at the front of the last burst have seen none.
So the bursts grew from 790 to 1,750 to 3,060 sends, and the last kept the leader busy for 0.8 s, which is longer than its followers wait.

A real node serves its timers and peers between batches of clients' frames, and the simulated one has a single queue. So a real one may keep its log. The bursts may still be a cause of [sealed-backlog](sealed-backlog.md).

## Fix

None yet. Left to try: a window that has not been used is no wider than twice what was in flight, as in RFC 7661. That touches every sale, so it must be timed.

## Cost

None yet.

## Test

`SealedBacklogTest.aBacklogCausesNoElection`. Its mark accepts a pass.
