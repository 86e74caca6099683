# blocking-calls-starve-another-worker

- Status: fixed
- Class: Delays
- Found by: a tester (a model)

## How it showed

A TypeScript worker with a backlog, a concurrency above 1 and a handler that computes for 1.1 s makes another worker of its process wait 40 s.

- **Promises:** P5; typescript.md asks only that a handler "not block the event loop for 2 s". It is a hole in the fix of [batches-starve-the-event-loop](batches-starve-the-event-loop.md).
- **Trigger:** one process has two workers. The ledger's has a concurrency of 8 and a backlog, and each call computes for 1.1 s. The other, of another topic, gets ten messages a second, and returns at once. There is no fault.
- **Effect:** no timer ran for 2.3 s. The second worker handled 196 of 579 messages in a minute, and one waited 42 s. It showed in 2 runs of 2 at 212b07b6. In a probe, calls of 0.7 s made it wait 29 s. Nothing was handled twice.
- **Control:** a concurrency of 1. The longest wait is 3.4 s.
- **It also shows on a5a6928b,** with a wait of 48 s.

## Cause

By reading: `callApart` gives each event its own `setImmediate`, but Node runs all those that are queued in one turn of its loop. So calls follow each other until their `begin_by_millis` has passed, and a turn takes up to 1.5 s plus one call.
The other worker's batch is then late, and so is its renewal in the next turn. After a turn of over 2 s, `Membership.onTick` may also take the gateway for silent. A copy of the client with added logging counted 18 renewals and 3 abandoned streams for that worker.
The ledger's own batches are overtaken in the same way. Each renewal [started the timeout again](renewed-batch-never-times-out.md).

Running the tick behind the events did not mend it.

## Fix

A worker keeps its batches in order, and begins one in each turn of the event loop. A late one is renewed in its place, so none overtakes it.
After a call that blocked the loop for 100 ms or more, it waits for a twentieth of that time, in which the others' renewals can come back.

| one run of the script each | no timer ran for | the other worker's longest wait |
| --- | --- | --- |
| before | 2.2 s | 34.3 s |
| after | 1.2 s | 1.1 s |
| after, with calls of 1.8 s | 1.9 s | 1.8 s |

## Cost

A worker whose calls block for 100 ms or more loses up to 5% of its time. Quicker calls take a turn of the loop each; that was not measured.
Only what a handler does before its first `await` is timed.

## Test

"timers run while a worker has a backlog", in `clients/test`, which now allows one call in a turn, not eight. [Its script](../../testing/repro/gateways/blocking-calls-starve-another-worker) has two workers.
