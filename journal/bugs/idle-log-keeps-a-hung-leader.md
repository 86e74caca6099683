# idle-log-keeps-a-hung-leader

- Status: open
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Stop;** O1, A2, G6.2, G2.3, O2.
- **Trigger:** one disk of four hangs. Its node leads a log that has no lanes, as when there are more nodes than lanes.
- **Effect:** after 100 s that node still leads the log, and **health says "healthy"**. A new topic is given lanes there, and its sends fail at a deadline of 40 s. A sought group of another topic gets 0 of 100 messages in 40 s. `topic delete` fails. 3 runs of 3.
- **Control:** the disk of a busy log's leader hangs. All of that works within seconds.
- **Cause:** only a late sync of the log's own tail shows a hung disk (`OpenLog.java:226`), and this log writes nothing. Its leader adopts only a catalog that it has saved (`Housekeeper.java:62`), so it never makes the write that would expose it. Deletes and seeks wait for every log (`Adoptions.java:66,75`).
- **Fix:** make a node unwilling (`Broker.java:222`), and its replicas stalled, while any sync is late, that of its metadata included. Sync something every few seconds.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/storage/idle-log-keeps-a-hung-leader.py).
