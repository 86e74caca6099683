# hung-call-takes-every-worker

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

One message that hangs its handler stops other keys, in a group of one or two workers. It also did so with more.

## Cause

A call that has timed out cannot be stopped, and keeps its place among its worker's calls. The message went to each worker in turn, until all were full.

## Fix

Once a message has stopped two workers, and as many as are still working, it gets a slice of its own and is sent to nobody (`Failures.isHeldBack`). It is tried again when one of those recovers, or another worker joins. It is reported as stuck, and can be skipped or dead-lettered.

A worker whose batch timed out now counts too, once a message that the batch may have held has timed out alone.

A new leader used to count again, so each failover cost two more workers. A leader now tells its followers which message has stopped which worker, at each of that worker's statuses (`PeerMessage.Hung`), and its successor starts from that.

That left a group of one or two workers stopped until a third started. With two, a message that hangs every handler and a worker that hangs on any message look the same until the second has tried it. And a call cannot be stopped, but its process can.
So a worker that has had no room for a call for a minute now stops with an error, for its supervisor to restart. The message then has ever rarer attempts: see [the design](../deadly-messages.md).

**Tried, and undone:** never giving a hung message to the last working worker. The marked test then passes, and `HandlerCallsTest.aCallThatTimesOutLosesItsSlice` fails: a sound order waits for as long as one of two workers is hung. That only trades one stop for another, and breaks a promise.

That news is not committed, so a log counts again if all its replicas restart together. And a worker that is hung on several messages of a log is remembered for the last. A new leader is not told of a message that is [hidden behind a failure](hung-behind-a-failure.md) in a lane with 32 isolated slices, and finding that message afterwards takes one more worker.

## Cost

A sound message whose calls hung on two bad workers waits for them, where another worker could have taken it. A worker with no supervisor stays stopped, though its calls might have ended in time. A group of one or two stands still for the timeout and that minute at each attempt. One more message between nodes, which a node of an earlier version answers by closing the connection.

## Test

`ClientLimitsTest.oneMessageThatHangsItsHandlerStopsNoOtherKey`. For batches and failovers, `HungCallsTest` and `HungBatchIT`. For restarts, `aHungMessageStopsNoOtherKeyOfTwoWorkers`, `DeadlyMessageTest` and [its script](../../testing/repro/gateways/hung-call-takes-every-worker).
