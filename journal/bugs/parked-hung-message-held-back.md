# parked-hung-message-held-back

- Status: fixed
- Class: Stops
- Found by: a tester who attacked the change to [hung-call-takes-every-worker](hung-call-takes-every-worker.md), which had caused it

## How it showed

A message hung two workers, and was dead-lettered by hand. After a failover the new leader held it back again, so the lane's children waited.

## Cause

A slice stays at a parked message until a worker passes it, and `Failures.inherit` went by the offset alone.

## Fix

It ignores a message whose sub-key is parked.

## Cost

None.

## Test

`HungCallsTest.aNewLeaderDoesNotHoldBackAMessageThatHasBeenParked`.
