# worker-overlaps-with-itself

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

After a cut of a few seconds, one Java worker has a sub-key in two of its own calls at once.

- **Promise:** `Handler`'s Javadoc and [the guide](../../docs/worker.md) say of one worker's calls "never two for one sub-key". The guide grants an overlap only with *another* worker. Promise 2 itself excuses a worker that was unheard for 2 s, so only this narrower one is broken.
- **Trigger:** a group's only worker, with a concurrency of 8, loses its network for 5 s during a call of 20 s. That call is within `handlerTimeout`.
- **Effect:** 6.9 s into the call, the same worker handles that message again, and the order's next two. It books authorized, captured, refunded, authorized. 2 of 2.
- **Control:** no cut.
- It also shows on a5a6928b. By reading, the Python and TypeScript workers wait for their calls before they rejoin.

## Cause

The lease lapses, and the leader grants the range anew to the same worker. `Inbox.assign` makes a second `HeldSlice`, and each slice tracks only its own busy sub-keys. So nothing makes the new one wait for the calls of the old.

## Fix

A worker puts off a message while another of its slices has that position in a call (`Overlaps`). Other sub-keys go on. The simulator's judge no longer excuses a worker for overlapping with itself, unless the call has timed out.

## Cost

Each new grant is compared with the slices that the worker holds.

## Test

`LateLeaderTest.aWorkerThatGetsItsLapsedSliceAgainWaitsForItsOwnCall`, and [its script](../../testing/repro/gateways/worker-overlaps-with-itself).
