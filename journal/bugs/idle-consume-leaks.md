# idle-consume-leaks

- Status: fixed
- Class: Stops
- Found by: a tester of the clients

## How it showed

An idle `braid consume` kept 50 more futures each second: about 350 MB a day, by estimate.

## Cause

It asked for `worker.stopped()` every 20 ms. Each call makes a new future, which the worker keeps.

## Fix

The command asks once. An application that polls as it did [still leaks](polled-futures-are-kept.md).

## Cost

None.

## Test

`IdleConsumeIT`.
