# polled-futures-are-kept

- Status: open
- Class: Stops
- Found by: a tester of the clients, in the fourth session

## How it showed

As [idle-consume-leaks](idle-consume-leaks.md). An application that calls `worker.stopped()` again and again keeps about 80 bytes for each call, for as long as it keeps the worker.
Once a second, that is 7 MB a day. The Javadoc says to ask once.

## Cause

Each call returns a new future, so that one caller's `cancel` or `orTimeout` cannot fail another's. The worker must keep each, to complete it.

## Why it is open

Two fixes were thought through, and neither was built.

- A weak reference would lose a future that is reached only through its dependents, as in `anyOf(worker.stopped(), other)`, which then [waits for ever](stopped-future-never-completes.md).
- One shared future would let a caller end the others' waits, or would have to ignore `cancel`. Either breaks what `Worker` promises.

`Worker.isStopped` gives a health check what it needs, and keeps nothing.

## Test

`PolledWorkerTest`.
