# blocked-worker-thread

- Status: open
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A worker whose own thread hangs keeps its slices for ever.

Trigger: a worker has a concurrency above 1, and a call hangs on the worker's own thread. That is where an asynchronous handler is called, and where an executor with `CallerRunsPolicy` runs a call once its pool is full.

## Cause

Only that thread begins calls (`ThreadedWorker.run`), so no more can begin, and none can time out. But `Scheduler.isStuck` waits for as many timeouts as the concurrency. So the worker says that it is taking work and nearly idle, and keeps every other slice for ever.

## Fix

None yet.

## Cost

None yet.

## Test

`BlockedWorkerThreadIT`.
