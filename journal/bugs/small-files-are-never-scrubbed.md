# small-files-are-never-scrubbed

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

Stop. G1.14.
- Trigger: one bit flips in a log's `epochs` on two nodes, 20 s apart. Later all nodes are restarted politely.
- Effect: health and `can-stop` end with 0 until then. Afterwards the log stays closed, with every message intact on three disks, and a vouch does nothing.
- Runs: 2 of 2. Control: one damaged file; it recovers.
- Cause: the file is read only at a start (`Recovery.java:88`). Fix: reread the small files, and rewrite them from memory, also at a polite stop.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/small-files-are-never-scrubbed).
