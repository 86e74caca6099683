# polled-futures-are-kept

- Status: fixed
- Class: Stops
- Found by: a tester of the clients

## How it showed

As [idle-consume-leaks](idle-consume-leaks.md). An application that calls `worker.stopped()` again and again keeps about 80 bytes for each call, for as long as it keeps the worker.
Once a second, that is 7 MB a day.

## Cause

Each call returns a new future, so that one caller's `cancel` or `orTimeout` cannot fail another's. The worker must keep each, to complete it.

## Fix

The worker forgets futures that their callers have ended. Once it keeps 1,024, it hands out the latest again, unless something waits for that one (`Milestone`). So it keeps those, and those that are waited for.

Two other fixes were thought through, and neither was built.

- A weak reference would lose a future that is reached only through its dependents, as in `anyOf(worker.stopped(), other)`, which then [waits for ever](stopped-future-never-completes.md).
- One shared future would let a caller end the others' waits, or would have to ignore `cancel`. Either breaks what `Worker` promises.

## Cost

In an application that has polled 1,024 times, two callers may hold one future if the second asks before the first waits. One's `cancel` then ends the other's wait. It never stops the worker.

## Test

`PolledWorkerTest`.
