# timed-out-calls-fill-the-heap

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Promises:** D8, P8, D13.
- **Trigger:** asyncio workers with a high `concurrency` have a database that hangs, so their calls time out. The script uses messages of 900 KB and a timeout of 0.2 s, to be quick. With 30 s it would take hours.
- **Effect:** the gateway's node ends with `OutOfMemoryError`: after 28 s with `-Xmx1g` (2 of 2), and after 54 s with the default heap and 20 workers of concurrency 256 (1 of 1). `braid_gateway_memory_bytes` showed at most 69 MiB.
- **Control:** the calls return.
- **Cause:** `ConsumeStream.java:173` keeps each call, with its records, until its result comes. A timeout returns the slice, and `Scheduler.java:321` stops counting those bytes. So the worker fetches more.
- **Fix:** drop a remote call's records when it times out, and keep only its place.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/gateways/timed-out-calls-fill-the-heap).
