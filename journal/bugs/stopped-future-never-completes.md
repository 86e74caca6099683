# stopped-future-never-completes

- Status: fixed
- Class: Crashes and holes
- Found by: a tester of the clients. It was left of [silent-after-out-of-memory](silent-after-out-of-memory.md)

## How it showed

A worker stopped on a full heap, but the future that its application had taken from `stopped()` never completed, in 2 trials of 6. So the process stayed up, and handled nothing.

## Cause

That future is a copy. The JDK takes a copy off its original's list before it allocates the copy's exception, so if that fails, no retry reaches it. `ready()` was built the same way.

## Fix

The worker keeps the copies that it has handed out, and each attempt to stop completes them itself.

## Cost

A few more bytes for each such future, for as long as the worker is kept.

## Test

`StoppedFutureIT`, which is a race.
