# two-slow-failures-take-the-worker

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** G2.2 ("only its sub-key waits").
- **Trigger:** a default worker, and two messages whose calls each throw after 6 s, as at a lock's timeout.
- **Effect:** every lane gets one message in 6 s, for as long as those fail: 24 of 1,000 other merchants' payments in 130 s. Both were isolated.
- **Runs:** 2 of 2. **Control** (one such message): 1,000 in 9 s.
- **Cause:** retries and new messages take turns by the *call* (`Scheduler.java:145`), and a back-off is at most 5 s. So a retry is always due once the other failing calls take 5 s together.

## Fix

Retries and new messages take turns by time. After a retry has failed, new messages go first for as long as it took. A retry still runs whenever nothing else is waiting.

## Cost

On a worker with a backlog, a retry may wait that much longer. A worker that makes one call at a time still makes a new message wait for the call under way.

## Test

`SlowFailuresTest.retriesLeaveALoneWorkerTimeForOtherKeys`. `aBacklogLeavesTimeForRetries` checks the other side.
