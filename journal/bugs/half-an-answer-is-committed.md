# half-an-answer-is-committed

- Status: open
- Class: Loss
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Loss.** O14.1, B10.
- **Trigger:** the program of `consume --exec` dies after it has written an ID, and before the rest of that line. Here it writes the ID, books the payment, and then writes a newline or ` retry WHY`.
- **Effect:** the message is committed and never comes again: 9 of 10 were booked, with a lag of 0. `consume` says "Unanswered messages will be delivered again".
- **Runs:** 2 of 2. **Control** (whole lines): 10 of 10.
- **Cause:** `ProgramSink.java:72` reads with `Lines`, which at the end of the stream returns an unended line (`Lines.java:47`). A bare ID is a prefix of `ID retry`, and means success.
- **Fix:** ignore an answer that has no newline.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/groups/half-an-answer-is-committed.sh).
