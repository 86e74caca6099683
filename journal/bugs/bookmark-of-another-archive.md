# bookmark-of-another-archive

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** H2, N67.
- **Trigger:** no fault. An archive is replaced by one in another place, and a job goes on with its bookmark.
- **Effect:** it skips 800 of 2,100 messages, ends with 0, and says "all from the topic's beginning".
- **Runs:** 2 of 2. **Control** (same archive): none skipped.
- **Cause:** `ArchiveReader.java:67` binds a bookmark to the cluster and topic, but not to the archive, so one archive's manifest number is used in another.
- **Fix:** keep `Identity.id` in the bookmark. For another archive, refuse, or start at its first manifest.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/bookmark-of-another-archive).
