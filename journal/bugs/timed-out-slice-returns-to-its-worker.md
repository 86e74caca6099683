# timed-out-slice-returns-to-its-worker

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop.** G2.4 ("goes to another worker"), G9.5.
- **Trigger:** one of three workers, with a concurrency of 128, has lost its database, and its calls outlast `handlerTimeout`. Traffic is light.
- **Effect:** a payment timed out 19 times in a row on that worker, and was unhandled after 60 s, beside two sound and idle workers. `describe` shows the worker as `taking`.
- **Runs:** 2 of 2, and 2 of 3 with eight lanes. **Control** (it throws at once): all 40 were handled.
- **Cause:** `DeliveryManager.java:291` gives a timed-out slice to the lightest worker, which is that same one if it has fewer slices. And `Inbox.java:164` counts no timed-out call against its health, so it is never `failing`.

## Fix

No part of a slice goes back to the worker on which it has just timed out, unless there is no other. That holds for batches too. A single call that times out counts against its worker's health.

## Cost

None.

## Test

`SlowFailuresTest.whatTimesOutGoesToAnotherWorker`.
