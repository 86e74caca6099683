# bookmark-goes-back-in-an-archive

- Status: open
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

- **Wrong answer.** H1, N67.
- **Trigger:** no fault. A bookmark is made without the archive, after two generations of lanes were retired, and then used with it.
- **Effect:** a sub-key's messages 1 to 4 come as 3, 1, 4. Both reads end with 0.
- **Runs:** 2 of 2. **Control** (archive from the start): 1, 2, 3, 4.
- **Cause:** `LiveReader.java:43` marks retired parents as passed, but not their ancestors.
- **Fix:** in `ArchiveReader.give`, pass lanes that were retired before the bookmark began; or refuse that bookmark.

The cause and the proposed fix come from reading a5a6928b.

## Fix

None has been tried yet.

## Test

`OpenBugsIT` runs [its script](../../testing/repro/copies/bookmark-goes-back-in-an-archive).
