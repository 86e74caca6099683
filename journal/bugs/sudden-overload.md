# sudden-overload

- Status: open
- Class: Delays
- Found by: an independent review of c79de7e

## How it showed

A new leader sheds nothing for 5 s.

## Cause

See [the earlier record](../relief.md).

## Fix

None yet.

## Cost

None yet.

## Test

`ReliefTest.aBrokerThatIsFilledJustAfterAFailoverShedsInTime`: a write waits 7.7 s. With no failover, a sudden 2.4 times what a broker can take is mostly shed in time ([late-relief](late-relief.md)).
