# exec-gets-two-of-a-sub-key

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** N64 ("never two of one sub-key"), G2.5 (replays in order).
- **Trigger:** a group's only `consume --exec` is paused for 4 s, while its program has slow messages unanswered.
- **Effect:** 19 of 20 orders got `paid, refunded, paid`. The second `paid` came while `refunded` was unanswered, and `refunded` did not follow it, so a program that stores each order's latest state ends on the older one.
- **Runs:** 2 of 2. **Control** (a pause of 1 s): 0.
- **Cause:** the worker is granted its own slice again, and knows nothing of the old grant's calls (`Inbox.java:231`). `AnswerWindow.java:35` then leaves the unanswered message out of the replay.
- **Fix:** begin no call of a slice while one of an earlier grant that overlaps it is under way, and has not timed out.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/exec-gets-two-of-a-sub-key.sh).
