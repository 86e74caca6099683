# poison-of-a-lone-worker

- Status: open
- Class: Stops
- Found by: the fix of [one-bad-worker-parks](one-bad-worker-parks.md). It is what is left of [sealed-poison](sealed-poison.md)
- Summary: A run of poison messages at the end of a sealed lane waits for an operator, if the group has only one sound worker, and does not pass
- Fix: tried

## How it showed

A group's only worker meets three poison messages in a row at the end of a sealed lane, or one before it has handled any. With no other lane to read, it dead-letters none, and the lane's children wait.

One sound worker beside a broken one dead-letters nothing either, until that one is mended or stopped.

## Cause

A worker that rejects all that it is given looks the same as one with the wrong schema, which must dead-letter nothing. And a rejection needs a second worker's, if there is one.

## Fix

None is possible while one bad worker is to dead-letter nothing. Take two runs with the same messages and one worker. In one the messages are poison, and in the other they are sound and the worker has the wrong schema.
Every call ends alike in both, so Braid does the same in both, and in the second it must dead-letter nothing. Only a call with another message could tell them apart, and there is none to make:
the children's would break promise 3, and one that was handled before may not exist, and says nothing of a schema that has changed since.

So it is with a sound worker beside a broken one. That makes the same calls as a worker with old code beside a sound one that has lost its database, which [parked 49 sound sub-keys](one-bad-worker-parks.md).

Believing the worker was tried, and parked hundreds of sound sub-keys. The messages are reported as stuck. A second sound worker frees the lane, and so does `group dead-letter`.
So does [`group pass`](../passing.md), once and for good: the children's messages then succeed, the worker is believed, and the whole run is dead-lettered (`aLoneWorkerDeadLettersARunOfThemIfItsGroupPasses`). What is open is the default, which keeps promise 3.

## Cost

None.

## Test

`SealedPoisonTest.soIsARunOfThem`, whose case of one worker is marked.
