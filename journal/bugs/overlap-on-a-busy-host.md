# overlap-on-a-busy-host

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

68 overlapping calls in three runs, with no worker paused or cut. The check's `tls` once had one too. It takes too little CPU.

## Cause

A node reads its clients for half a millisecond of each turn, and then runs its timers. Short of CPU, it ticked on time and read its workers seconds late. A lease allowed only for a gap between ticks.

`testing/repro/record/mix.py` was run with a trace on seeds 103, 113 and 402, as three clusters on four cores:

| seed | leases that ran out on an open connection | median age, when read, of the status that ended a gap of over 2.2 s | longest gap between a worker's ticks |
| --- | --- | --- | --- |
| 103 | 8,117 | 2.5 s | 1.6 s |
| 113 | 11,212 | 2.8 s | 1.1 s |
| 402 | 31,281 | 2.8 s | 0.8 s |

So the workers were not silent. A lapsed slice could also [go back to the same worker](worker-overlaps-with-itself.md).

## Fix

A worker's silence is measured by `Lateness`, a clock that slows down while the node's loop stalls or its clients' sockets wait. Up to a wait of 250 ms it runs at full speed, and beyond that each whole wait counts as 250 ms.
Leases, the wait of a group that was sought or created again, and the forgetting of workers all go by it. Stopping the clock altogether was rejected: a node that stayed overloaded would never free a dead worker's slices.

The three traced runs were made once before the fix and once after. Before, over 43,000 leases of workers that were still running ran out, and a sub-key was in two calls twice in 577,256 deliveries. After, no lease ran out on an open connection, and there was no overlap in 403,711.
Those clusters were still too short of CPU to stay healthy.

A worker whose own process gets no CPU for 2 s has still failed. Time that a status spends in a node's other threads, or in the node that tunnels it, is not measured.

## Cost

On a node whose clients wait over 250 ms, a dead worker keeps its slices for about nine such waits, and not 2.2 s. The longest wait of any principal counts.

## Test

`LateLeaderTest`, and `PrincipalQueuesTest` for the wait of real sockets.
