# hasty-rolling-restart

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)
- Summary: Writes wait up to 9.2 s in the check's `crashes`, and waited 15.5 s once while logs were moved between threads on purpose

## How it showed

Writes wait 5.1 and 5.5 s in the check's `restarts` and `crashes`. It takes two faults.

## Cause

By reading: each node is stopped as soon as the one before listens. One that leads nothing leaves at once, before the restarted one has heard from it. That is [restart-beside-an-outage](restart-beside-an-outage.md), and lasts until its JVM has started again.

## Fix

None has been tried yet. A stopping node could use its 3 s of hand-over to answer a peer that has just returned.

## Test

`PromisesIT`, which runs `testing/check/run crashes`.
