# timed-out-message-is-never-isolated

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** G9.6, G2.2, and failing-messages.md ("after ... a timeout it is stuck. Only its sub-key waits").
- **Trigger:** one message's call outlasts `handlerTimeout` and then ends, as at a database's own longer timeout. This is not hung-call-takes-every-worker: there are six workers, and five are idle.
- **Effect:** 0 of 500 other merchants' payments in its open lane were handled in 45 s. After a split, `group pass` says "now goes on past stuck sub-keys" and frees 0 of 500, while `describe` goes on advising `group pass`. With a concurrency of 16 (third argument) others overtake, but `pass` still frees 0 of 500.
- **Runs:** 3 of 3. **Control** (the call throws before the timeout): 500 and 500.
- **Cause:** `Failures.java:305` isolates after three attempts *under one grant*. A timeout ends the grant, so the count is always 1. The other way (`:165`) needs half the group to be stuck at once. `isStuckAlone` (`:198`) is then never true, so the lane is never passed.

## Fix

A slice that comes back after a timeout takes the path of any that comes back unasked with a failing message (`Failures.onReturn`): the message is isolated, on another worker if there is one.

That alone would not help a lone worker, since each new grant makes the message look new. So once it has failed twice it waits among the retries, and those yield to new messages for one timeout, or 30 s at most.

## Cost

Such a message waits 250 ms at each grant, and up to 30 s on a worker with a backlog, as do that worker's other retries.

## Test

`SlowFailuresTest.aMessageThatTimesOutIsIsolatedAndCanBePassed`.
