# refused-out-of-turn

- Status: fixed
- Class: Wrong answers
- Found by: a tester and a reader of the fix of [waiting-sends-overtake](waiting-sends-overtake.md)

## How it showed

Several threads were waiting for room to send to one sub-key, and some gave up. They got their IDs out of the order of their calls, and resends go in the order of IDs.
With twelve threads and two nodes of three stalling, 6 to 10 messages of a run were stored out of order.

## Cause

A send got its ID when its wait ended, so its place depended on when its thread woke.

## Fix

A send gets its ID when it is called. It is admitted only if no lower ID of its sub-key is waiting or has failed.
When one is refused, or the sub-key is resumed, all that are waiting for that sub-key fail in the same step, under the lock. Their threads only learn of it. See [waiting for room](../waiting-for-room.md).

## Cost

A waiting send holds its encoded record. An interrupt of one thread fails the earlier waiting sends of its sub-key too.

## Test

`WaitingSendTest.soDoesOneThatStopsWaiting`, `RefusedInTurnIT`, and the check's timetable `waiting`.
