# attempt-falls-without-a-crash

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** N38 ("may fall only after a crash").
- **Trigger:** one worker, and several failing messages in a lane.
- **Effect:** for 4 of 5, `attempt()` went like 1, 2, 3, 1, 2, 3, 1, 2, 3, 4.
- **Runs:** 2 of 2. **Control** (one failing message): 1 to 10.
- **Cause:** isolating the first regrants the slice, and `HeldSlice.java:125` carries over only the first message's count.
- **Fix:** send the counts of a slice's failing messages (128 at most) with its `Return`, and on in `Assign`.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/attempt-falls-without-a-crash.sh).
