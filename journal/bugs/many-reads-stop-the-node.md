# many-reads-stop-the-node

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Crash or hole;** D8, D13.
- **Trigger:** without credentials, one client sends 150,000 sound `ReadLane` calls (4 MB) on one connection, and reads every answer.
- **Effect:** the leader ends with status 70: `RejectedExecutionException ... queued tasks = 65536`. 3 runs of 3.
- **Control:** 50 calls at a time. The node runs on.
- **Cause:** each call queues a read (`LaneReads.java:77`), with no bound. A full queue halts the node (`FileDisk.java:32,193`).
- **Fix:** bound the reads under way for callers, and answer `UNAVAILABLE` beyond that.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/storage/many-reads-stop-the-node.py).
