# read-from-a-deposed-leader

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Class:** Wrong answer. **Promises:** H1, N3.
- **Trigger:** one leader is paused, and its peers' packets to it are lost meanwhile. Its successor saves messages. `braid read` begins after that, and the old leader wakes.
- **Effect:** with 101 messages saved, the read ends with 0 and says `Read 1 message: all from the topic's beginning until this read began.`
- **Runs:** 3 of 3, in 12 of 68 reads. A pause that lost no packets did not show it (0 of 54 reads). **Control:** the leader wakes first, and no read is short.
- **Cause:** `Leader.java:215` answers `LocateTimes` with the lane's end (`LaneReads.java:150`), and nothing confirms that this node still leads.
- **Fix:** answer it after a commit, as `Housekeeper.onAskTimes` does.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/record/read-from-a-deposed-leader).
