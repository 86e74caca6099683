# partial-outage-dead-letters

- Status: fixed
- Class: Wrong answers
- Found by: round two's [refused work](../refused-work.md), and reproduced here

## How it showed

An outage of a handler's database dead-letters good messages, if the handler needs no database for some others.

It first showed with a handler that ignored one message in five.

## Cause

The worker guessed from the pattern of failures: an attempt counted once another message had succeeded. A first fix also weighed successes against new failures, and a tester still had 95 of 95 sound accounts parked.

No such rule can work. While one shard of a database is down, or one row is locked, the handler throws on the same messages, at the same times, as if those were poison. One run must dead-letter nothing and the other must, and only the handler can tell them apart.

## Fix

The guess is deleted. An attempt counts only if the handler throws `PoisonMessageException`, or something that it caused. Two workers must still reject the message, if two are live, and another failure is no longer a second opinion ([one-bad-worker-parks](one-bad-worker-parks.md)).

## Cost

**The API changes.** A limit on attempts does nothing for a handler that never throws the new exception. Its poison messages wait and are reported, as without a limit ([undeclared-poison](undeclared-poison.md)). A handler that throws it wrongly on two workers is believed, up to 100 sub-keys a lane.

The frames are the same, but `Failure.countedAttempts` now counts rejections.

## Test

`DeadLetterTest` (its four outages), `OutageOfAccountsIT`, and a planted bug.
