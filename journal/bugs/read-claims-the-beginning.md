# read-claims-the-beginning

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** H1.
- **Trigger:** no fault. A key is read whose lane has wholly expired, while its log is busy.
- **Effect:** "Read 0 messages: all from the topic's beginning until this read began. Earlier messages may have expired.", though the key had 100. A `--from` in the future gives the first sentence alone.
- **Runs:** 2 of 2, in each of 5 reads. **Control** (quiet log): it names the right time.
- **Cause:** `ReadCommand.java:256` turns a time after the read's start into null, which for `from` means the beginning.
- **Fix:** say that no span was covered if `since > beganMillis`.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/read-claims-the-beginning).
