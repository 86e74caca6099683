# blocked-worker-thread

- Status: fixed
- Class: Stops
- Found by: an independent review of c79de7e

## How it showed

A worker whose own thread hangs keeps its slices for ever.

Trigger: a worker has a concurrency above 1, and a call hangs on the worker's own thread. That is where an asynchronous handler is called, and where an executor with `CallerRunsPolicy` runs a call once its pool is full.

## Cause

Only the worker's own thread begins calls. Once it hung in one, no more could begin or time out, and the worker counted as stuck only after as many timeouts as its concurrency.

## Fix

It is also stuck once a call has timed out and nobody has asked for another for as long (`Inbox.isStuck`).

## Cost

None.

## Test

`BlockedWorkerThreadIT`.
