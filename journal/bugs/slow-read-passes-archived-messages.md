# slow-read-passes-archived-messages

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** H2, N67.
- **Trigger:** no fault. Reading the archive takes longer than the topic's retention.
- **Effect:** it names 22 of 16,062 messages as expired and ends with 1, though the archive has them. The bookmark passes them, so no later run gives them.
- **Runs:** 2 of 2. **Control** (quick reader): all given.
- **Cause:** `ArchiveReader.java:43` reads up to the manifest that was newest at the start. `LiveReader.java:78-82` then passes the gap.
- **Fix:** at a gap, read the archive's newer manifests first.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/slow-read-passes-archived-messages).
