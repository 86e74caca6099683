# leader-overfills-a-smaller-heap

- Status: open
- Class: Crashes and holes
- Found by: a tester of a5a6928b (a model)

## How it showed

Crash or hole. D8, O7.
- Trigger: node 1 has `-Xmx4g`, and the others 600 MB, as during a rolling change of the heap. Eight topics get 40,000 new producer IDs a second in its log, over a plain socket as in `ManyTopicsOfProducersIT`.
- Effect: within two minutes **both** followers end with `OutOfMemoryError`, so no log has a majority. Restarted with no load, they recovered in one run, and **both ended again** in the other.
- Runs: 2 of 2. Control: 600 MB on all; none ends.
- Cause: `HeapBudget.java:49-50,73`. Fix: report each heap in heartbeats, and go by a log's smallest.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/suspects/leader-overfills-a-smaller-heap).
