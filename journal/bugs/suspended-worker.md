# suspended-worker

- Status: fixed
- Class: Wrong answers
- Found by: a tester of 5e4459dc, on real processes

## How it showed

A worker's machine was suspended until another worker had taken its sub-key over. On waking it began 282 calls for that sub-key.

## Cause

A lease ran by the monotonic clock, which leaves a suspension out.

## Fix

Before each call, the worker takes whatever the wall clock has gained on the monotonic one off its leases (`Suspensions`). It ignores leases that it asked for before that.
Running the whole worker on such a clock was rejected: a wall clock that is set ahead would time out its calls, and return slices that are still in them.

No other lease has the fault. A leader grants one only for a status that came before an entry that it then committed, which is an order of events and no span of time. Whoever waits a lease out only waits longer if suspended. No read goes by a leader's lease.

## Cost

One more reading of a clock for each call. A wall clock that is set over 1.5 s ahead holds the worker up until its next lease. A hypervisor that stops both clocks goes unnoticed until the wall clock is set.

## Test

`SuspendedMachineTest` and `WrongMachineClockIT`.
