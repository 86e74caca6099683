# one-bad-worker-parks

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [partial-outage-dead-letters](partial-outage-dead-letters.md)

## How it showed

A worker that rejected every message parked 311 of 500 sound sub-keys while it was alone. That fix had caused this, and it never landed.

A worker with old code parked 49, after the sound one beside it had lost its database for a second. That was older.

## Cause

One worker was believed whenever `GroupMembers.live` had no other, and that leaves out a worker that has lately been failing. A worker that restarted also counted as a second one.

## Fix

Two workers that are still connected must have rejected the message, and it is sent even to a failing one for that. A worker with no other beside it is believed only if it has handled some message, and is not failing.

With nobody to ask, a lone worker that handles some messages and wrongly rejects others is believed, as the guarantees always said.

## Cost

Some true poison now waits for an operator: [poison-of-a-lone-worker](poison-of-a-lone-worker.md).

## Test

`RejectingWorkerIT`, `DeadLetterTest.aLoneWorkerThatRejectsEverything…`.
