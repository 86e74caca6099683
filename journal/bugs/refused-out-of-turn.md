# refused-out-of-turn

- Status: open
- Class: Wrong answers
- Found by: a tester and a reader of the fix of [waiting-sends-overtake](waiting-sends-overtake.md), in the fourth session

## How it showed

Several threads were waiting for room to send to one sub-key, and were refused. They got their IDs out of the order of their calls, and resends go in the order of IDs. It has been shown only in unit tests.
It takes calls of `send` that overlap, which a full buffer allows even under the producer's monitor. A thread's own sends keep their order.

## Cause

A send gets its ID when its wait ends.

## Fix

In part. Those that an earlier failure refuses now leave in turn.

**Still open:** one that stops waiting, by a timeout or an interrupt or because it is in a callback, goes before the others. And after a `resume` they all leave at once, [as they must](resume-chain-never-ends.md).
Giving a send its ID before it waits should mend both. There was no time for that.

## Cost

None.

## Test

`WaitingSendTest.thoseThatAFailureRefuses…`; and what is left, `soDoesOneThatStopsWaiting`, marked.
