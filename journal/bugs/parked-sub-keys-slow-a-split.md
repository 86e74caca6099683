# parked-sub-keys-slow-a-split

- Status: open
- Class: Delays
- Found by: a tester of a5a6928b (a model)
- Summary: In a split with parked sub-keys, other keys' p99 is 61 to 115 ms, against 12 to 16

## How it showed

- **Delay.** B16.
- **Trigger:** a lane with 100 parked sub-keys splits in a sale of 50,000 messages a second.
- **Effect:** other keys' p99 to delivery is 61 to 115 ms in the next 2 s. That was on four cores of a busy machine.
- **Runs:** 6 splits of 6. **Control** (nothing parked): 12 to 16 ms. With one parked, 21 ms.
- **Cause,** by reading: each parked sub-key scans the lane by itself, once a second (`DeadLetterWriter.java:63,85`). The children wait until all have caught up.
- **Fix:** one scan, and one commit, for all of a lane's parked sub-keys.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/parked-sub-keys-slow-a-split.sh).
