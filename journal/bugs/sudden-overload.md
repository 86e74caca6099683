# sudden-overload

- Status: fixed
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A new leader sheds nothing for 5 s.

## Cause

So that [the catch-up after an outage](../relief.md) was not taken for overload, a leader shed nothing in its first 5 s.

## Fix

A new leader now has 2 s to catch up, and not 5. That wait alone used up all the time that a write may take. A log that has taken in a lane still waits 5 s, so that lanes do not bounce, unless it is [behind](../full-size-runs.md#the-cold-start).

The leader cannot see the backlog, which is in the producers, so it cannot tell whether that is shrinking. A time is all that it has.

## Cost

A catch-up that takes over 2 s, after an election, may now move lanes that would have caught up by themselves.

## Test

`ReliefTest.aBrokerThatIsFilledJustAfterAFailoverShedsInTime`. The longest write took 7.7 s, and now 3.1 to 3.6 s on three seeds.
